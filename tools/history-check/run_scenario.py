"""Runs one scenario of scenarios.txt in the current, empty network namespace, and checks its history."""
import argparse
import re
import shlex
import signal
import sys
import time
import traceback
from pathlib import Path

import checker
import report
from deployment import Deployment
from faults import FaultInjector

DEFAULT_GROUPS = "n_ordered,n_batch,n_unordered,n_red,n_bulk,r_ordered,r_concurrent,r_lite,g_fifo_red,g_push,g_simple_red,n_lagging,r_lagging,g_fifo_lagging"
MAX_DELAY_S = 25


def record_history(deployment):
    options, directory = deployment.options, deployment.directory
    injector = FaultInjector(deployment)
    deployment.start_cluster()
    deployment.start_clients(deployment.clients + deployment.lagging_consumers)
    # The queue locks of a Remoting consumer whose start has failed last 33 s, and rebalancing takes up to 20 s.
    time.sleep(55 if max(deployment.start_counts.values()) > 1 else 3)
    deployment.record_event(type="start", consumer_groups=deployment.groups, has_proxy=options.proxy)
    (directory / "sending").touch()
    time.sleep(options.warmup_seconds)
    deployment.stop_processes(deployment.lagging_consumers, signal.SIGTERM)
    for step in injector.generate_steps():
        injector.run_step(step)
    deployment.record_event(type="catch_up")
    deployment.start_clients(deployment.lagging_consumers)
    if options.old_release:
        injector.operations.wait_for_conversion()
    (directory / "sending").unlink()
    deployment.record_event(type="stop")
    deadline = time.time() + options.drain_seconds
    time.sleep(MAX_DELAY_S + 3)
    while time.time() < deadline and any(checker.list_undelivered(checker.History(directory))):
        time.sleep(5)
    deployment.restart_exited_processes()
    deployment.record_event(type="end")
    deployment.record_coverage()
    for command in (["transaction", "list"], ["timer", "count"], ["consumer-group", "list"], ["cluster", "progress"]):
        deployment.run_command(*command)
    if (health := deployment.run_command("cluster", "health", "--wait", "30s")).returncode:
        deployment.record_event(type="operation_failure", description=f"cluster health: {health.stdout[-600:]}")
    deployment.verify_storage()


def read_scenarios():
    text = (Path(__file__).parent / "scenarios.txt").read_text()
    lines = [shlex.split(line, comments=True) for line in re.sub(r",\n +", ",", text).replace("\n ", " ").splitlines()]
    return {words[0]: words[1:] for words in lines if words}


def parse_options():
    scenarios = read_scenarios()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory")
    parser.add_argument("scenario", choices=scenarios)
    defaults = dict(name="", seed=1, broker_groups=1, spares=0, faults="none:all:30", gap_seconds=12.0, warmup_seconds=15.0, drain_seconds=120.0,
                    rate=60.0, bulk_body_size=1000, producer_kinds="nrg", consumer_count=2, consumer_groups=DEFAULT_GROUPS,
                    memory_budget="512MiB", disk_budget="512MiB")
    for name, default in defaults.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default, help="default: %(default)s")
    for name in ("standby", "proxy", "object-store", "old-release"):
        parser.add_argument("--" + name, action="store_true")
    options = parser.parse_args(sys.argv[1:3] + scenarios[parser.parse_args().scenario] + sys.argv[3:])
    options.name = options.name or f"{options.scenario}-{options.seed}"
    return options


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    options = parse_options()
    try:
        deployment = Deployment(options)
        try:
            record_history(deployment)
        finally:
            deployment.release_resources()
        return report.print_report(deployment.directory)
    except Exception:
        traceback.print_exc()
        print("result: harness failed")
        return 2


if __name__ == "__main__":
    sys.exit(main())
