#!/usr/bin/env python3
"""Lets release 0.3.0 seal three generations of queues in two groups, and upgrades its nodes in turn. Groups are killed
during the conversion, and a split and a move follow. Clients of 0.3.0 run throughout. Exits with 1 on a violation."""
import argparse
import json
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
import checker
import recorder
from recorder import PROJECT_DIRECTORY, RECOVERY_TIMEOUT_S, SOURCE_DIRECTORY, run_cli
from upgrade import Upgrade

TOPICS = ("orders", "payments", "timers", "invoices")
STOCK_GROUP = "rocketmq_ordered"


class SealedUpgrade(Upgrade):
    def read_progress(self):
        return json.loads(run_cli("cluster", "progress", "--server", self.servers, "--output", "json").stdout)

    def seal_queues(self, *arguments):
        start_us = time.time_ns() // 1000
        self.run_old_cli(*arguments)
        self.record_event("growth", arguments[1], start_us)

    def seal_generations(self):
        for queue_count in (10, None, 14):
            time.sleep(3)
            if queue_count:
                for topic in TOPICS:
                    self.seal_queues("topic", "alter", topic, "--queues", queue_count, "--server", self.servers)
            else:
                self.seal_queues("cluster", "add-group", "--directory", self.directory / "cluster")
                self.options.groups = 2
        self.report_step(f"sealed {self.read_progress()['sealed_queue_count']} queues")

    def wait_for_log_line(self, text):
        deadline = time.monotonic() + 4 * RECOVERY_TIMEOUT_S
        while not any(text in path.read_text() for path in self.directory.glob("cluster/node-*/node.log")):
            if time.monotonic() > deadline:
                raise RuntimeError(f"no node has logged '{text}': {self.read_progress()}")
            time.sleep(0.02)

    def kill_group_at(self, text, group):
        self.wait_for_log_line(text)
        # A query of the status would take longer than the step.
        nodes = list(range(3 * group, 3 * group + 3))
        for node in nodes:
            self.status[node]["pid"] = int((self.directory / f"cluster/node-{node}/node.pid").read_text())
        self.interrupt_nodes(nodes, signal.SIGKILL)

    def convert_queues(self):
        for node in (0, 3, 1, 4, 2):
            self.replace_node(node, is_old=False)
            self.report_step(f"upgraded node {node}")
        # Its backlog is in the oldest generation when the conversion begins.
        self.start_consumer("batched")
        self.replace_node(5, is_old=False)
        if self.options.kills:
            self.kill_group_at("BEGIN_GATHER", self.seed % 2)
            self.kill_group_at("Merging", 1 - self.seed % 2)
        deadline = time.monotonic() + 4 * RECOVERY_TIMEOUT_S
        while (progress := self.read_progress())["sealed_queue_count"]:
            if time.monotonic() > deadline:
                raise RuntimeError(f"the conversion has not ended: {progress}")
            time.sleep(0.5)
        self.report_step("converted")

    def start_new_member(self, group):
        old_jars, recorder.NATIVE_JARS = recorder.NATIVE_JARS, PROJECT_DIRECTORY / "target/pomelo/lib/*"
        self.start_consumer(group)
        recorder.NATIVE_JARS = old_jars

    def start_stock_consumer(self):
        sources = (SOURCE_DIRECTORY / f"{name}.java" for name in ("History", "RocketMqConsumer", "RocketMqProducer"))
        subprocess.run([self.java_home / "bin/javac", "-proc:none", "-cp", recorder.ROCKETMQ_JARS,
                        "-d", self.directory / "classes", *sources], check=True)
        self.start_consumer(STOCK_GROUP)

    def record_history(self):
        self.run_old_cli("cluster", "start", "--directory", self.directory / "cluster", "--base-port", self.options.base_port,
                         "--disk-budget", "384MiB", "--memory-budget", "384MiB", "--thread-count", 1)
        self.wait_until_healthy()
        self.start_old_workload()
        if self.options.stock_consumer:
            self.start_stock_consumer()
        self.seal_generations()
        if self.options.new_member:
            self.start_new_member("ordered")
        self.convert_queues()
        for topic in TOPICS:
            run_cli("topic", "alter", topic, "--queues", 20, "--server", self.servers)
        self.report_step("split")
        self.run_cluster_command("remove-group", 1, "--force", "--await-retention", "--wait-timeout", "3m")
        self.options.groups = 1
        self.report_step("removed group 1")
        if self.clients["producer"].poll() is not None:
            raise RuntimeError(f"the load ended before the move; raise the duration of {self.options.duration} s")
        self.clients["producer"].wait(self.options.duration + RECOVERY_TIMEOUT_S)
        self.start_new_member("replay")
        self.finish_workload()
        self.report_step("drained")
        self.verify_storage(range(3))


class MergedHistory(checker.History):
    """The conversion renumbers a message, and a client of 0.3.0 sees a new id after a move. The consumer group "replay"
    reads the final queues with this release, so it shows each stored copy, and the others take its ids and offsets."""

    def __init__(self, directory):
        super().__init__(directory)
        self.firing_groups = {delivery.number: delivery.message_id.split("-")[1] for delivery in reversed(self.deliveries["timing"])}
        stored = {delivery.number: delivery for delivery in self.deliveries["replay"]}
        for group in self.deliveries.keys() - {"replay", "dead"}:
            for index, delivery in enumerate(self.deliveries[group]):
                final = stored.get(delivery.number, delivery)
                message_id = delivery.message_id if group == STOCK_GROUP else final.message_id
                self.deliveries[group][index] = delivery._replace(message_id=message_id, queue=final.queue, offset=final.offset)

    def get_firing_group(self, send):
        """A gathered timer waits for an outage of its new group, which the id that a client of 0.3.0 sees names."""
        return self.firing_groups[send.number]


def check_history(history_directory):
    for group in checker.SUBSCRIPTIONS:
        if group.startswith(("rocketmq", "grpc")) and not any(history_directory.glob(f"consumer-{group}-*")):
            checker.SUBSCRIPTIONS[group] = lambda send: False
    checker.SUBSCRIPTIONS["replay"] = lambda send: True
    checker.ORDERED_GROUPS += ("replay",)
    checker.History = MergedHistory
    sys.argv[1:] = [history_directory]
    checker.main()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_project", type=Path, help="a built checkout of release 0.3.0")
    parser.add_argument("seed", type=int)
    parser.add_argument("duration", type=int, help="seconds of load")
    parser.add_argument("base_port", type=int)
    parser.add_argument("directory", type=Path, help="output directory, which must not exist")
    parser.add_argument("--no-kills", dest="kills", action="store_false", help="kill no group during the conversion")
    parser.add_argument("--new-member", action="store_true", help="add a consumer of this release to one consumer group")
    parser.add_argument("--stock-consumer", action="store_true", help="add an orderly Remoting consumer; needs the jars of pom.xml")
    parser.set_defaults(groups=1)
    experiment = SealedUpgrade(parser.parse_args())
    try:
        experiment.record_history()
    finally:
        experiment.stop_processes()
    check_history(experiment.history_directory)


if __name__ == "__main__":
    main()
