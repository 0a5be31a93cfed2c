#!/usr/bin/env python3
"""Upgrades a cluster of the previous release under that release's native clients, with rebuilds, a rollback,
crashes at the change of the format version and misplaced blocks. Exits with 1 on a violation."""
import argparse
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
import checker
import recorder
from recorder import PROJECT_DIRECTORY, RECOVERY_TIMEOUT_S, SOURCE_DIRECTORY, run_cli
from run import Experiment

BLOCK_SIZE = 4096
MAX_DELAY_MS = 200
NATIVE_SOURCES = ("History", "NativeClients", "RecordingConsumer", "RecordingProducer")


def misplace_blocks(directory, generator):
    """Zeroes or overwrites a block of each log, index, schedule and compacted file, and returns the block count."""
    block_count = 0
    for path in sorted(directory.glob("broker/**/*")):
        try:
            if path.suffix not in (".log", ".journal", ".queue", ".records") or path.stat().st_size < 2 * BLOCK_SIZE:
                continue
            with open(path, "r+b", buffering=0) as file:
                offsets = range(0, os.fstat(file.fileno()).st_size - BLOCK_SIZE + 1, BLOCK_SIZE)
                source, target = generator.sample(offsets, 2)
                block = generator.choice([bytes(BLOCK_SIZE), os.pread(file.fileno(), BLOCK_SIZE, source)])
                os.pwrite(file.fileno(), block, target)
                block_count += 1
        except FileNotFoundError:
            continue  # A running node deleted the file.
    return block_count


class Upgrade(Experiment):
    def __init__(self, options):
        super().__init__(options)
        self.old_project = options.old_project.resolve()
        # Only one node is damaged, because a peer must have each range intact.
        self.damaged_node = options.seed % 3

    def run_old_cli(self, *arguments, **options):
        return subprocess.run([self.old_project / "bin/pomelo", *map(str, arguments)],
                              stdout=subprocess.DEVNULL, text=True, check=True, **options)

    def report_step(self, description):
        self.wait_until_healthy()
        self.check_consumers_running()
        self.record_event("step", description.replace(" ", "_"))
        print(time.strftime("%T"), description,
              [(node["version"], node["format_version"], node["role"]) for node in self.status.values()], flush=True)

    def replace_node(self, node, is_old, modify_disk=lambda node: None):
        self.signal_nodes([node], signal.SIGKILL)
        modify_disk(node)
        if is_old:
            self.run_old_cli("cluster", "start", "--directory", self.directory / "cluster", "--node", node)
        else:
            self.start_nodes([node])

    def transfer_leadership(self, node):
        run_cli("cluster", "transfer-leadership", "--to", node, "--server", self.servers)

    def discard_log_prefix(self):
        """Sends more than the disk budget, so that an empty node needs a snapshot."""
        self.run_old_cli("topic", "create", "filler", "--retention-size", "1MiB", "--backlog-policy", "drop",
                         "--server", self.servers)
        self.run_old_cli("produce", "filler", "--timeout", "60s", "--server", self.servers,
                         input=(json.dumps({"body": "x" * 100_000}) + "\n") * 3500)

    def start_old_workload(self):
        self.java_home = Path(f"/proc/{self.status[0]['pid']}/exe").resolve().parent.parent
        recorder.NATIVE_JARS = self.old_project / "target/pomelo/lib/*"
        subprocess.run([self.java_home / "bin/javac", "-proc:none", "-cp", recorder.NATIVE_JARS, "-d", self.directory / "classes",
                        *(SOURCE_DIRECTORY / f"{name}.java" for name in NATIVE_SOURCES)], check=True)
        for topic in ("orders", "payments", "timers"):
            self.run_old_cli("topic", "create", topic, "--server", self.servers)
        self.run_old_cli("topic", "create", "invoices", "--transaction-order", "commit", "--server", self.servers)
        for group in ("ordered", "batched", "filtered", "unordered", "timing"):
            self.start_consumer(group)
        time.sleep(8)
        # This consumer group has a backlog until the end.
        self.clients.pop(next(name for name in self.clients if "batched" in name)).kill()
        self.start_client("producer", "Producer", self.seed, self.options.duration, MAX_DELAY_MS)

    def upgrade_nodes(self):
        for node in (0, 1):
            self.replace_node(node, is_old=False)
            self.report_step(f"upgraded node {node}")
        self.replace_node(2, is_old=True, modify_disk=self.wipe_disk)
        self.report_step("rebuilt the old node from a new leader")
        self.transfer_leadership(2)
        self.replace_node(1, is_old=True, modify_disk=self.wipe_disk)
        self.report_step("rolled node 1 back")
        self.replace_node(1, is_old=False)
        self.report_step("upgraded node 1 again")
        self.damage_node()
        self.replace_node(2, is_old=False)
        for _ in range(2):
            time.sleep(self.random.uniform(0, 1.5))
            self.refresh_status()
            self.interrupt_nodes([0, 1, 2], signal.SIGKILL)
        self.report_step("killed all nodes at the change of the format version")

    def damage_node(self):
        node = self.damaged_node
        directory = self.get_data_directory(node)
        is_old = self.status[node]["version"] != run_cli("--version").stdout.split()[1]
        self.replace_node(node, is_old, lambda _: misplace_blocks(directory, self.random))
        self.report_step(f"damaged node {node} while stopped")
        self.transfer_leadership(node)
        self.report_step(f"damaged {misplace_blocks(directory, self.random)} blocks of the running leader")

    def verify_storage(self, nodes):
        self.run_cluster_command("stop")
        for node in nodes:
            run_cli("storage", "verify", self.get_data_directory(node))

    def record_history(self):
        self.run_old_cli("cluster", "start", "--directory", self.directory / "cluster", "--base-port", self.options.base_port,
                         "--disk-budget", "384MiB", "--memory-budget", "384MiB", "--thread-count", 1)
        self.wait_until_healthy()
        self.start_old_workload()
        time.sleep(5)
        self.discard_log_prefix()
        self.run_old_cli("cluster", "backup", "--server", self.servers, "--to", self.directory / "old-backups")
        self.report_step("took a backup")
        self.upgrade_nodes()
        self.damage_node()
        self.start_consumer("batched")
        self.clients["producer"].wait(self.options.duration + RECOVERY_TIMEOUT_S)
        self.finish_workload()
        self.report_step("drained")
        self.verify_storage(set(self.node_ids) - {self.damaged_node})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_project", type=Path, help="a built checkout of the previous release")
    parser.add_argument("seed", type=int)
    parser.add_argument("duration", type=int, help="seconds of load")
    parser.add_argument("base_port", type=int)
    parser.add_argument("directory", type=Path, help="output directory, which must not exist")
    parser.set_defaults(groups=1)
    experiment = Upgrade(parser.parse_args())
    try:
        experiment.record_history()
    finally:
        experiment.stop_processes()
    for group in checker.SUBSCRIPTIONS:
        if group.startswith(("rocketmq", "grpc")):
            checker.SUBSCRIPTIONS[group] = lambda send: False
    sys.argv[1:] = [experiment.history_directory]
    checker.main()


if __name__ == "__main__":
    main()
