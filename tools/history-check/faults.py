"""Injects the faults of a schedule, and heals them."""
import random
import re
import shutil
import signal
import threading
import time

import operations
from deployment import wait_until

UNAVAILABLE_ACTIONS = ("kill", "crash", "wipe", "term", "pause", "isolate", "peers", "peersin", "peersout", "inbound", "outbound")
RANDOM_CLIENT_FAULTS = ["overload:all"] * 3 + [f"{action}:{target}" for action in ("kill", "pause", "inbound", "outbound")
                                               for target in ("producers", "consumers")]
RANDOM_NODE_FAULTS = ["wipe:leader", "wipe:follower", "kill:all", "pause:all", "link:leader", "clients:leader", "peers:group", "stutter:leader"] + [
    f"{action}:{target}" for action in ("kill", "crash", "pause", "peers", "inbound", "outbound") for target in ("leader", "leader", "two", "followers")]
RANDOM_SINGLE_FAULTS = [f"{action}:{target}" for action in ("kill", "crash", "pause", "peers", "peersin", "peersout", "inbound", "outbound")
                        for target in ("leader", "leader", "controller")]


class FaultInjector:
    def __init__(self, deployment):
        self.deployment, self.network, self.options = deployment, deployment.network, deployment.options
        self.operations = operations.Operations(deployment)
        self.random = random.Random(self.options.seed)
        self.healed = threading.Event()
        self.threads = []
        self.members = {}

    def generate_steps(self):
        """Expands random:N to N steps of up to three faults, and each part "any" to a fault of one node."""
        for step in self.options.faults.split(","):
            if not step.startswith("random:"):
                yield re.sub(r"\bany\b", lambda _: f"{self.random.choice(RANDOM_SINGLE_FAULTS)}:{self.random.choice([1.5, 3, 6])}",
                             step.replace("~", f"{self.random.uniform(0.3, 3):.1f}"))
                continue
            for _ in range(int(step[7:])):
                parts = self.random.sample(RANDOM_CLIENT_FAULTS, self.random.randrange(3)) + [self.random.choice(RANDOM_NODE_FAULTS)]
                yield "/".join(f"{part}:{self.random.choice([0.3, 1, 1.5, 2.5, 4, 6])}" for part in parts)

    def find_leader(self, nodes, metric, excluded):
        candidates = [node for node in nodes if node in self.deployment.processes and node not in excluded]
        try:
            return wait_until(lambda: next((node for node in candidates if re.search(
                rf"^{metric}\S* 1", self.deployment.fetch_page(node, "metrics"), re.M)), None), 5, "a leader")
        except TimeoutError:
            return self.random.choice(candidates or nodes)

    def select_targets(self, target, members, unavailable):
        deployment = self.deployment
        if target in self.network.host_numbers:
            return [target]
        if target in ("producers", "consumers"):
            return [name for name in getattr(deployment, target) if name.endswith("0")]
        if target == "all":
            return list(deployment.nodes)
        if target in ("primary", "standby"):
            return self.operations.get_region(target == "primary")
        if target == "relay":
            return [self.random.choice(self.operations.get_region(False))]
        if target == "controller":
            return [self.find_leader(deployment.nodes, "pomelo_controller_is_leader", unavailable)]
        if target == "new":
            return [self.find_leader(deployment.nodes[-3:], "pomelo_replica_is_leader", unavailable)]
        leader = self.find_leader(members, "pomelo_replica_is_leader", unavailable)
        followers = self.random.sample([node for node in members if node != leader], 2)
        return {"leader": [leader], "follower": followers[:1], "followers": followers, "two": [leader, followers[0]], "group": members}[target]

    def inject_fault(self, action, targets, members):
        deployment, network = self.deployment, self.network
        others = [name for name in network.host_numbers if name not in targets]
        if action in ("isolate", "crash"):
            network.drop_packets(targets, network.host_numbers)
        if action in ("kill", "crash", "wipe", "term"):
            deployment.stop_processes(targets, signal.SIGTERM if action == "term" else signal.SIGKILL)
        for name in targets:
            if action == "wipe":
                shutil.rmtree(deployment.directory / name / "data")
            elif action == "pause":
                deployment.processes[name].send_signal(signal.SIGSTOP)
            elif action.startswith("skew"):
                deployment.set_skew(name, action[4:])
            elif action in ("steal", "stutter"):
                self.threads.append(threading.Thread(target=self.report_stolen_time if action == "steal" else self.repeat_pauses, args=[name], daemon=True))
                self.threads[-1].start()
        if action in ("peers", "clients"):
            network.drop_packets(targets, deployment.nodes if action == "peers" else deployment.clients + ["proxy"])
        elif action == "divide":
            network.drop_packets(targets, [node for node in deployment.nodes if node not in targets])
        elif action == "lossy":
            network.drop_packets(targets, network.host_numbers, set_name="lossy")
        elif action in ("inbound", "peersin"):
            network.drop_packets(others if action == "inbound" else deployment.nodes, targets, False)
        elif action in ("outbound", "peersout"):
            network.drop_packets(targets, others if action == "outbound" else deployment.nodes, False)
        elif action == "link":
            network.drop_packets(targets[:1], [node for node in members if node != targets[0]][:1])
        elif action == "idle":
            (deployment.directory / "sending").unlink()
        elif action.startswith("overload"):
            for kind in action[9:] or "nrg":
                (deployment.directory / f"overload-{kind}").touch()

    def report_stolen_time(self, node):
        """Reports that the hypervisor withholds half of the CPU time. The line only grows, so it is overwritten in one write."""
        with open(self.deployment.directory / node / "stat", "r+b", buffering=0) as statistics:
            tick_count = int(statistics.read().split()[1])
            while not self.healed.wait(0.2):
                tick_count += 20
                statistics.seek(0)
                statistics.write(f"cpu {tick_count} 0 0 0 0 0 0 {tick_count}\n".encode())

    def repeat_pauses(self, node):
        process = self.deployment.processes[node]
        while not self.healed.wait(0.04):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.06)
            process.send_signal(signal.SIGCONT)

    def heal_faults(self, faults):
        deployment = self.deployment
        self.healed.set()
        while self.threads:
            self.threads.pop().join()
        self.healed.clear()
        self.network.restore_links()
        (deployment.directory / "sending").touch()
        for path in deployment.directory.glob("overload-*"):
            path.unlink()
        for action, targets in faults:
            for name in targets:
                if name not in deployment.processes:
                    deployment.start_process(name)
                elif action == "pause":
                    deployment.processes[name].send_signal(signal.SIGCONT)
                elif action.startswith("skew"):
                    deployment.set_skew(name, "+0")

    def run_step(self, step):
        """A step is ACTION:TARGET:SECONDS. Several, joined by '/', are injected one after another and healed together."""
        deployment = self.deployment
        self.members = deployment.fetch_members()
        members = self.members[self.random.choice(sorted(self.members))]
        label = re.sub(r":[\d.]+(?=/|$)", "", step)
        # Members or owners can change during such a step, so an acknowledgement during its outage proves nothing.
        is_certain = not deployment.options.spares and not any(name in step for name in operations.NAMES)
        faults, unavailable, outages = [], set(), set()
        for part in step.split("/"):
            action, target, duration_s = part.split(":")
            if action in operations.NAMES:
                deployment.record_event(type="fault", label=label, action=action, targets=[])
                self.operations.start_operation(action, target)
            else:
                targets = [name for name in self.select_targets(target, members, unavailable) if name in deployment.processes]
                deployment.record_event(type="fault", label=label, action=action, targets=targets)
                self.inject_fault(action, targets, members)
                faults.append((action, targets))
                if action in UNAVAILABLE_ACTIONS:
                    unavailable.update(targets)
                for group_id, nodes in self.members.items():
                    if len(unavailable.intersection(nodes)) > 1 and group_id not in outages:
                        outages.add(group_id)
                        deployment.record_event(type="majority_lost", group_id=group_id, is_certain=is_certain)
            time.sleep(float(duration_s))
        if "failover" in step:
            self.operations.wait_for_operations()
        deployment.record_event(type="heal")
        restarted_clients = [name for name in deployment.clients if name not in deployment.processes]
        self.heal_faults(faults)
        for group_id in outages:
            wait_until(lambda: sum(bool(deployment.fetch_page(node, "healthz")) for node in self.members[group_id]) > 1,
                       120, f"two running nodes in broker group {group_id}")
            deployment.record_event(type="majority_returned", group_id=group_id)
        self.operations.wait_for_operations()
        deployment.wait_for_nodes(deployment.nodes, "healthz")
        deployment.wait_for_clients(restarted_clients)
        for _ in range(10):
            time.sleep(self.options.gap_seconds / 10)
            deployment.restart_exited_processes()
        deployment.record_coverage()
        if "wipe" in step or (deployment.options.spares and unavailable):
            deployment.run_command("cluster", "health", "--wait", "40s")
