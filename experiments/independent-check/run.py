#!/usr/bin/env python3
"""Records client histories on a local cluster under faults, and exits with 1 on a violation."""
import argparse
import json
import os
import shutil
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from recorder import RECOVERY_TIMEOUT_S, Recorder, check_history, flip_bytes, run_cli


class Experiment(Recorder):
    def __init__(self, options):
        self.options = options
        self.node_ids = range(3 * options.groups)
        addresses = [("127.0.0.1", options.base_port + 4 * node) for node in self.node_ids]
        super().__init__(addresses, options.directory, options.seed)
        self.paused_nodes = set()

    def run_cluster_command(self, command, *arguments):
        return run_cli("cluster", command, "--directory", self.directory / "cluster", *arguments).stdout

    def get_data_directory(self, node):
        return self.directory / f"cluster/node-{node}/data"

    def refresh_status(self):
        nodes = json.loads(self.run_cluster_command("status", "--output", "json"))["nodes"]
        self.status = {node["node_id"]: node for node in nodes}

    def wait_until_healthy(self):
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while time.monotonic() < deadline:
            self.refresh_status()
            roles = [node["role"] for node in self.status.values()]
            if (roles.count("leader"), roles.count("follower")) == (self.options.groups, 2 * self.options.groups):
                return
            time.sleep(0.2)
        raise RuntimeError(f"node roles are {roles} after {RECOVERY_TIMEOUT_S} s without a fault")

    def signal_nodes(self, nodes, signal_number):
        for node in nodes:
            os.kill(self.status[node]["pid"], signal_number)
            self.record_event("signal", node, signal_number.name)
            if signal_number == signal.SIGSTOP:
                self.paused_nodes.add(node)
            else:
                self.paused_nodes.discard(node)
        time.sleep(0.5)  # Signal delivery is asynchronous.

    def start_nodes(self, nodes):
        self.run_cluster_command("start", *(["--node", nodes[0]] if len(nodes) == 1 else []))

    def hold_without_majority(self, group):
        start_us = time.time_ns() // 1000
        time.sleep(self.random.uniform(1.5, 5))
        self.record_event("no_majority", group, start_us)

    def interrupt_nodes(self, nodes, signal_number):
        start_us = time.time_ns() // 1000
        self.signal_nodes(nodes, signal_number)
        if len(nodes) > 1:
            self.hold_without_majority(nodes[0] // 3)
        else:
            time.sleep(self.random.uniform(1, 7))
        if signal_number == signal.SIGSTOP:
            self.signal_nodes(nodes, signal.SIGCONT)
        else:
            self.start_nodes(nodes)
        if len(nodes) > 1:
            self.record_event("outage", nodes[0] // 3, start_us)

    def restart_node(self, node, modify_disk):
        self.signal_nodes([node], signal.SIGKILL)
        modify_disk(node)
        self.start_nodes([node])

    def wipe_disk(self, node):
        shutil.rmtree(self.get_data_directory(node))

    def copy_disk(self, node):
        self.signal_nodes([node], signal.SIGSTOP)
        shutil.copytree(self.get_data_directory(node), self.directory / "backup")
        self.signal_nodes([node], signal.SIGCONT)
        time.sleep(2)
        self.wait_until_healthy()

    def restore_disk(self, node):
        self.wipe_disk(node)
        (self.directory / "backup").rename(self.get_data_directory(node))

    def flip_bytes(self, node):
        for path, offset in flip_bytes(self.get_data_directory(node), self.random):
            self.record_event("flip", path.relative_to(self.directory), offset)

    def lose_disk_with_lagging_peer(self, nodes, modify_disk):
        """Only the stopped node has the newest entries, so the other two must not form a majority."""
        modified, lagging, intact = nodes
        self.signal_nodes([lagging], signal.SIGKILL)
        time.sleep(2)
        start_us = time.time_ns() // 1000
        self.signal_nodes([modified, intact], signal.SIGKILL)
        modify_disk(modified)
        self.start_nodes([modified])
        self.start_nodes([lagging])
        self.hold_without_majority(intact // 3)
        self.run_cluster_command("start")
        self.record_event("outage", intact // 3, start_us)

    def interrupt_recovery(self, nodes):
        """Kills the recovering node, which is first in nodes, and its two peers."""
        self.refresh_status()
        self.interrupt_nodes(nodes, signal.SIGKILL)

    def inject_node_fault(self, fault):
        group = self.random.randrange(self.options.groups)
        nodes = self.random.sample(range(3 * group, 3 * group + 3), 3)
        if self.random.random() < 0.6:
            nodes.sort(key=lambda node: self.status[node]["role"] != "leader")
        self.record_event("fault", fault, *nodes, self.status[nodes[0]]["role"])
        action, variant = fault.split("_")
        if action in ("kill", "pause"):
            self.interrupt_nodes(nodes[:int(variant)], signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            return
        if action == "restore":
            self.copy_disk(nodes[0])
        modify_disk = {"wipe": self.wipe_disk, "restore": self.restore_disk, "flip": self.flip_bytes}[action]
        if variant == "running":
            modify_disk(nodes[0])
        elif variant == "stopped":
            self.restart_node(nodes[0], modify_disk)
        elif variant == "interrupted":
            self.restart_node(nodes[0], modify_disk)
            self.interrupt_recovery(nodes)
        else:
            self.lose_disk_with_lagging_peer(nodes, modify_disk)

    def inject_faults(self):
        """Runs shuffled rounds of all node faults, most of them during a consumer fault."""
        faults = ["kill_1", "kill_2", "kill_3", "pause_1", "pause_2", "wipe_stopped", "wipe_lagging",
                  "restore_stopped", "restore_lagging", "flip_running", "flip_stopped",
                  "wipe_interrupted", "restore_interrupted", "flip_interrupted"]
        deadline = time.monotonic() + self.options.duration - 10
        pending = []
        while time.monotonic() < deadline:
            pending = pending or self.random.sample(faults, len(faults))
            with self.interrupt_consumer():
                self.inject_node_fault(pending.pop())
                self.wait_until_healthy()
            time.sleep(self.random.uniform(0.5, 4))
            self.check_consumers_running()

    def start_cluster(self):
        self.run_cluster_command("start", "--groups", self.options.groups, "--base-port", self.options.base_port,
                                 "--disk-budget", "384MiB", "--memory-budget", "384MiB", "--thread-count", 2)
        self.wait_until_healthy()

    def record_history(self):
        self.start_cluster()
        # The clients use the JDK that the launcher selected for the nodes.
        java_home = Path(f"/proc/{self.status[0]['pid']}/exe").resolve().parent.parent
        self.start_workload(java_home, self.options.duration, max_delay_ms=20)
        self.inject_faults()
        self.finish_workload()
        self.wait_until_healthy()

    def stop_processes(self):
        self.stop_clients()
        try:
            self.signal_nodes(list(self.paused_nodes), signal.SIGCONT)
        finally:
            self.run_cluster_command("stop")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("duration", type=int, help="seconds of load")
    parser.add_argument("groups", type=int)
    parser.add_argument("base_port", type=int)
    parser.add_argument("directory", type=Path, help="output directory, which must not exist")
    options = parser.parse_args()
    if options.directory.exists():
        parser.error(f"directory {options.directory} already exists")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    experiment = Experiment(options)
    try:
        experiment.record_history()
    finally:
        experiment.stop_processes()
    sys.exit(check_history(experiment.history_directory))


if __name__ == "__main__":
    main()
