"""Recognizes the violations that docs/known-issues.md, docs/guarantees.md and the pages on RocketMQ's clients describe."""
GROWTH_ACTIONS = {"split", "add-group", "drain", "remove-group", "rebalance", "finalize"}
NODE_FAILURES = {"kill", "crash", "wipe", "term", "pause", "isolate", "peers", "peersin", "peersout", "inbound", "outbound", "clients", "link",
                 "divide", "failover", "rejoin", "switchover", "upgrade"}
# A Remoting client needs a route query (30 s) and a rebalance (20 s), or the end of a lock (33 s) and a rebalance.
REMOTING_RECOVERY_S = 60
GRPC_RECOVERY_S = 20
# Each of six name servers of the old primary can cost a route query.
FAILOVER_RECOVERY_S = 210
MAX_KNOWN_LATENESS_S = {"r": 55, "g": 22}


def list_recent_faults(history, time, recovery_s):
    """Returns the faults that were active within `recovery_s` before `time`."""
    return [fault for fault in history.faults
            if any(start <= fault["time"] <= end and fault["time"] <= time <= end + recovery_s for start, end in history.list_steps(fault["action"]))]


def find_known_issue(history, violation):
    """Returns the name of the documented issue, or None for a new violation."""
    rule, subject, time, description = violation
    kind = subject[0]
    faults = list_recent_faults(history, time, REMOTING_RECOVERY_S if kind == "r" else GRPC_RECOVERY_S)
    node_actions = {fault["action"] for fault in faults if not any(target[1] in "pc" for target in fault["targets"])}
    has_consumer_fault = any(target.startswith(kind + "c") for fault in faults for target in fault["targets"])
    has_node_failure = bool(node_actions & NODE_FAILURES)
    has_outage = any(lost <= time <= returned + GRPC_RECOVERY_S for outages in history.outages.values() for lost, _, returned, _ in outages)

    if kind == "r" and rule in ("P4 late", "sends fail without a fault") and any(
            start <= time <= end + FAILOVER_RECOVERY_S for start, end in history.list_steps("failover")):
        return "standby-fenced-name-server-keeps-clients"
    if rule.endswith("stored twice"):
        if kind == "r":
            return "retried-stock-send-stored-twice"
        if kind == "g" and rule.startswith("transaction") and (has_node_failure or any(fault["targets"] for fault in faults)):
            return "grpc-transaction-delivered-twice"
        if kind == "g" and node_actions & GROWTH_ACTIONS:
            return "gRPC retry after a move"
    elif rule in ("P2 gap in a redelivery", "P2 two members interleave a key"):
        if "fifo" in subject and (has_node_failure or has_consumer_fault):
            return "grpc-stale-fifo-copies"
        if rule.endswith("interleave a key") and has_consumer_fault:
            return "running call of a paused consumer"
    elif rule == "P4 late" and time < history.upgrade_end:
        return "release 0.3.0 with sealed queues"
    elif rule == "P4 late" and any(fault["action"] == "divide" and "switchover" in fault["label"] for fault in list_recent_faults(history, time, 5)):
        return "no region serves while a partition interrupts a switchover"
    elif rule == "P4 late" and kind != "n" and float(description.split()[0]) <= MAX_KNOWN_LATENESS_S[kind]:
        if time < history.fault_times[0]:
            return "start of a stock consumer"
        if has_consumer_fault:
            return "locks or invisibility of a failed stock consumer"
        if kind == "r" and "finalize" in node_actions:
            return "Remoting consumer in a sealed queue"
        if kind == "r" and has_node_failure and not history.has_proxy:
            return "remoting-timers-wait-for-route-query"
        if subject == "r_lite" and has_node_failure:
            return "lite-pull client misses a closed connection"
        if subject == "r_lite" and history.has_splits and any(event["type"] == "stop" and event["time"] < time for event in history.events):
            return "idle queues occupy the 20 threads of a lite-pull client"
        if any("divide:group" in fault["label"] for fault in faults):
            return "stock client on one side of a partition"
        if kind == "g" and has_outage:
            return "gRPC reconnection after an outage"
        if subject.startswith("g_simple") and has_node_failure and (not history.has_proxy or "attempt1" not in description):
            return "grpc-simple-consumer-waits-for-silent-node"
    return None
