#!/usr/bin/env python3
"""Flips a byte on the leader, replaces each follower's disk in turn, and exits with 1 if a message is lost."""
import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from recorder import PROJECT_DIRECTORY, run_cli
from run import Experiment

MESSAGE_COUNT = 12_000
BODY_SIZE = 10_000


def produce_messages(experiment, topic):
    lines = (json.dumps({"body": "x" * BODY_SIZE}) + "\n") * MESSAGE_COUNT
    # Sends can get DISK_FULL until compaction has copied the retained topic (docs/retention.md).
    subprocess.run([PROJECT_DIRECTORY / "bin/pomelo", "produce", topic, "--timeout", "60s",
                    "--server", experiment.servers],
                   input=lines, text=True, stdout=subprocess.DEVNULL, check=True)


def count_surviving_messages(experiment):
    experiment.start_cluster()
    run_cli("topic", "create", "retained", "--server", experiment.servers)
    run_cli("topic", "create", "expiring", "--retention-size", "1MiB", "--backlog-policy", "drop",
            "--server", experiment.servers)
    for topic in ("retained", "expiring", "expiring", "expiring"):
        produce_messages(experiment, topic)
    time.sleep(7)  # Two checkpoints, 3 s apart, release the compacted segments.
    experiment.wait_until_healthy()
    leader, *followers = sorted(experiment.node_ids, key=lambda node: experiment.status[node]["role"] != "leader")
    path = max(experiment.get_data_directory(leader).glob("broker/state-*/compacted/*.records"),
               key=lambda candidate: candidate.stat().st_size)
    with open(path, "r+b") as file:
        file.seek(file.read().rindex(b"x" * 100))
        file.write(b"y")
    for node in followers:
        experiment.restart_node(node, experiment.wipe_disk)
        experiment.wait_until_healthy()
    result = run_cli("consume", "retained", "--group", "reader", "--output", "json", "--count", MESSAGE_COUNT,
                     "--idle-timeout", "15s", "--server", experiment.servers)
    return len({json.loads(line)["message_id"] for line in result.stdout.splitlines()})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("base_port", type=int)
    parser.add_argument("directory", type=Path, help="output directory, which must not exist")
    parser.set_defaults(seed=0, groups=1)
    experiment = Experiment(parser.parse_args())
    try:
        message_count = count_surviving_messages(experiment)
    finally:
        experiment.stop_processes()
    print(f"received {message_count} of {MESSAGE_COUNT} acknowledged messages")
    sys.exit(0 if message_count == MESSAGE_COUNT else 1)


if __name__ == "__main__":
    main()
