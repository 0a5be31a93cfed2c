"""Operator commands that run while faults are injected. The documentation says that each may be repeated."""
import json
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import checker
from deployment import wait_until

NAMES = ("split", "add-group", "drain", "remove-group", "rebalance", "switchover", "failover", "rejoin", "upgrade", "finalize")
TIMEOUT_S = 150
# The step's next fault is timed from this log statement, because the command's start takes a varying time.
START_MARKERS = dict.fromkeys(("add-group", "drain", "remove-group"), "The export of shard") | {
    "finalize": "Converting sealed queues", "switchover": "belongs to the standby region"}


class Operations:
    def __init__(self, deployment):
        self.deployment = deployment
        self.primary_index = 0
        self.threads = []

    def get_region(self, is_primary):
        region = self.deployment.regions[self.primary_index if is_primary else 1 - self.primary_index]
        return [node for node in region if node in self.deployment.nodes]

    def start_operation(self, name, argument):
        """Runs the preparation at once, and the command in the background."""
        if name == "add-group":
            deployment = self.deployment
            argument, deployment.unused_nodes = deployment.unused_nodes[:3], deployment.unused_nodes[3:]
            deployment.nodes += argument
            deployment.start_nodes(argument)
        method = getattr(self, "run_" + name.replace("-", "_"))

        def run_method():
            try:
                method(argument)
            except Exception as error:
                self.deployment.record_event(type="operation_failure", description=f"{name}: {error}")
            self.deployment.record_event(type="operation_end", action=name)
        marker = START_MARKERS.get(name)
        marker_count = self.deployment.count_log_lines(marker) if marker else 0
        thread = threading.Thread(target=run_method, daemon=True)
        self.threads.append(thread)
        thread.start()
        deadline = time.time() + 60
        while marker and not self.deployment.is_old_command and time.time() < deadline and self.deployment.count_log_lines(marker) == marker_count:
            if name == "remove-group" and not thread.is_alive():
                break
            time.sleep(0.05)

    def wait_for_operations(self):
        while self.threads:
            self.threads.pop().join()

    def repeat_command(self, *arguments, nodes=None):
        deadline = time.time() + TIMEOUT_S
        # A repeated remove-group fails once the removal is complete.
        while (result := self.deployment.run_command(*arguments, nodes=nodes)).returncode and "has been removed" not in result.stderr:
            if time.time() > deadline:
                raise RuntimeError(result.stdout + result.stderr)
            time.sleep(1)
        return result.stdout

    def run_split(self, added_count):
        """Splits both topics at once, because each waits for the split-delay."""
        def split_topic(topic):
            queue_count = json.loads(self.repeat_command("topic", "describe", topic, "--output", "json"))["queue_count"]
            self.repeat_command("topic", "alter", topic, "--queues", str(queue_count + int(added_count)))
        with ThreadPoolExecutor() as executor:
            list(executor.map(split_topic, ("orders", "timers")))

    def run_add_group(self, nodes):
        # Release 0.3.0 waits until consumers have finished the sealed queues.
        wait_option = "--no-wait" if self.deployment.is_old_command else f"--wait-timeout={TIMEOUT_S}s"
        self.repeat_command("cluster", "add-group", "--nodes", self.deployment.list_addresses(nodes), wait_option,
                            nodes=[node for node in self.deployment.nodes if node not in nodes])

    def run_remove_group(self, group_id):
        """The removed nodes keep running, as the documentation advises for Remoting clients."""
        self.repeat_command("cluster", "remove-group", group_id, "--force", f"--wait-timeout={TIMEOUT_S}s")

    def run_drain(self, group_id):
        self.repeat_command("cluster", "remove-group", group_id, "--force", "--no-wait")

    def run_rebalance(self, _):
        self.repeat_command("cluster", "rebalance", f"--wait-timeout={TIMEOUT_S}s")

    def fetch_regions(self):
        return json.loads(self.repeat_command("cluster", "standby", "status", "--output", "json"))

    def run_switchover(self, _):
        """A failed command may have decided the switchover, and its repetition would then switch back."""
        new_primary = self.deployment.list_addresses(self.get_region(False)[:1])

        def try_switchover():
            if self.deployment.run_command("cluster", "standby", "switchover").returncode == 0:
                return True
            time.sleep(3)
            return new_primary in self.fetch_regions()["primary"]
        wait_until(try_switchover, TIMEOUT_S, "the switchover")
        self.primary_index = 1 - self.primary_index

    def run_failover(self, _):
        self.repeat_command("cluster", "standby", "failover", "--force", nodes=self.get_region(False))
        self.primary_index = 1 - self.primary_index

    def run_rejoin(self, _):
        deployment = self.deployment
        listing = json.loads(self.repeat_command("cluster", "standby", "rejoin", "--dry-run", "--output", "json"))
        history = checker.History(deployment.directory)
        arguments = []
        for transaction in listing["transactions"]:
            arguments += ["--commit" if self.decide_transaction(history, transaction) else "--rollback", transaction["transaction_id"]]
        self.repeat_command("cluster", "standby", "rejoin", "--force", "--output", "json", *arguments)
        wait_until(lambda: self.fetch_regions()["state"] == "streaming", TIMEOUT_S, "the old primary's copy")

    def decide_transaction(self, history, transaction):
        """A stock client does not know the broker's transaction id, so its transaction is identified by key and time."""
        if transaction["transaction_id"] in history.ledger_names:
            return self.resolve_ledger(transaction["transaction_id"])
        candidates = [message.id for message in history.messages.values() if message.transaction and message.id[0] != "n"
                      and message.key == transaction["key"] and history.may_be_unshipped(message)]
        decisions = set(map(self.resolve_ledger, candidates))
        if len(decisions) > 1:
            self.deployment.record_event(type="ambiguous_transactions", ids=candidates)
        return True in decisions

    def resolve_ledger(self, name):
        path = self.deployment.directory / "ledger" / name
        try:
            os.symlink(f"R{int(time.time() * 1000)}", path)
        except FileExistsError:
            pass
        return os.readlink(path).startswith("C")

    def run_upgrade(self, _):
        """SIGKILL avoids the drain of 35 s for each node."""
        deployment = self.deployment
        for node in deployment.nodes:
            deployment.stop_processes([node], signal.SIGKILL)
            deployment.old_nodes.discard(node)
            deployment.start_nodes([node])
            deployment.wait_for_nodes([node], "readyz")
        deployment.old_nodes.clear()
        deployment.is_old_command = False

    def run_finalize(self, _):
        self.repeat_command("cluster", "finalize-upgrade", "--force")

    def wait_for_conversion(self):
        def is_converted():
            time.sleep(1)
            return json.loads(self.repeat_command("cluster", "progress", "--output", "json"))["sealed_queue_count"] == 0
        wait_until(is_converted, TIMEOUT_S, "the conversion of sealed queues")
