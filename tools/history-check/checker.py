"""Checks a recorded history against P1 to P4. Times are seconds since the start of the load.

Timers may wait while a broker group has no majority. What a failover may not have shipped may be late, repeated and out of order.
"""
import bisect
import functools
import json
import os
import re
import sys
from collections import Counter, defaultdict, namedtuple
from pathlib import Path

LATENESS_LIMIT_S = 5.0
SHIPPING_MARGIN_S = 2.0
# A Remoting client waits up to 30 s for its next route query.
MAX_SEND_PAUSE_S = {"n": 20, "g": 20, "r": 40}
INFINITY = float("inf")
REFERENCE_GROUPS = ("n_ordered", "n_bulk")
Delivery = namedtuple("Delivery", "time process id topic key checksum queue offset broker_id is_handled")
Violation = namedtuple("Violation", "rule subject time description")


class Message:
    __slots__ = ("id", "time", "process", "topic", "key", "tag", "checksum", "due", "delay", "transaction", "outcome", "end", "detail",
                 "cancellations")


class History:
    def __init__(self, directory):
        directory = Path(directory)
        self.events = [json.loads(line) for line in open(directory / "events.jsonl")]
        start = next(event for event in self.events if event["type"] == "start")
        self.origin, self.groups, self.has_proxy = start["time"], start["consumer_groups"], start["has_proxy"]
        for event in self.events:
            event["time"] -= self.origin
        self.faults = [event for event in self.events if event["type"] == "fault"]
        self.fault_times = [event["time"] for event in self.faults]
        self.messages, self.deliveries, self.others, self.ledger_names = {}, defaultdict(list), [], {}
        for path in sorted((directory / "history").iterdir()):
            self.read_process(path)
        for deliveries in self.deliveries.values():
            deliveries.sort(key=lambda delivery: delivery.time)
        self.ledger = {}
        for entry in os.scandir(directory / "ledger"):
            value = os.readlink(entry.path)
            self.ledger[self.ledger_names.get(entry.name, entry.name)] = (value[0] == "C", int(value[1:]) / 1000 - self.origin)
        self.ambiguous_ids = {id for event in self.events if event["type"] == "ambiguous_transactions" for id in event["ids"]}
        self.failovers = [self.find_unshipped_period(*step) for step in self.list_steps("failover")]
        self.has_moves = bool(self.list_steps("add-group", "drain", "remove-group", "rebalance"))
        self.has_splits = self.has_moves or bool(self.list_steps("split"))
        self.upgrade_end = max((end for _, end in self.list_steps("upgrade")), default=-INFINITY)
        self.repeated_ids = set()
        if self.failovers or self.list_steps("upgrade"):
            self.replace_offsets()
        self.outages = defaultdict(list)  # Broker group id to [majority lost, healing began, two nodes run, is certain].
        for event in self.events:
            if event["type"] == "majority_lost":
                self.outages[event["group_id"]].append([event["time"], INFINITY, INFINITY, event["is_certain"]])
            elif event["type"] == "heal":
                for outages in self.outages.values():
                    outages[-1][1] = min(outages[-1][1], event["time"])
            elif event["type"] == "majority_returned":
                self.outages[event["group_id"]][-1][2] = event["time"]

    def read_process(self, path):
        process = path.name
        for line in open(path):
            if not line.endswith("\n"):
                break
            timestamp, kind, *fields = line[:-1].split("\t")
            time = int(timestamp) / 1e6 - self.origin
            if kind == "delivery":
                self.deliveries[fields[0]].append(Delivery(time, process, *map(sys.intern, fields[1:6]), int(fields[6]), fields[7], fields[8] == "ok"))
            elif kind == "send":
                message = self.messages[fields[0]] = Message()
                message.id, message.topic, message.key, message.tag, message.checksum = map(sys.intern, fields[:5])
                message.time, message.process, message.delay = time, process, int(fields[6]) / 1000
                message.due = int(fields[5]) / 1000 - self.origin if fields[5] != "0" else None
                message.transaction = None if fields[7] == "-" else fields[7]
                message.outcome, message.end, message.detail, message.cancellations = "interrupted", INFINITY, "", ()
            elif kind == "result":
                message = self.messages[fields[0]]
                message.outcome, message.detail, message.end = fields[1], fields[2], time
            elif kind in ("cancel", "cancel_result"):
                self.messages[fields[0]].cancellations += ((time, fields[1] if kind == "cancel_result" else "requested"),)
            elif kind == "ledger_name":
                self.ledger_names[fields[1]] = fields[0]
            else:
                self.others.append((time, process, kind, fields))

    def find_unshipped_period(self, start, end):
        """An old primary that is only cut off serves until the partition heals."""
        events = [event for event in self.events if start <= event["time"] <= end]
        if any(event.get("action") == "kill" for event in events):
            return start, next(event["time"] for event in events if event["type"] == "operation_end" and event["action"] == "failover")
        return start, end

    @functools.cache
    def list_steps(self, *actions):
        """Returns the start, and the end of the faults and operations, of each step that has one of the actions."""
        steps, start, is_selected = [], None, False
        for event in self.events:
            if event["type"] == "fault":
                if start is None:
                    start, is_selected = event["time"], False
                is_selected |= event["action"] in actions
            elif event["type"] == "heal":
                if is_selected:
                    steps.append([start, event["time"]])
                start = None
            elif event["type"] == "operation_end" and start is None and is_selected:
                steps[-1][1] = event["time"]
        return steps

    def may_be_unshipped(self, message):
        """Returns whether the message was stored, decided or due between the standby's last data and the old primary's fence."""
        times = [message.time, message.due, self.ledger.get(message.transaction, (False, None))[1]]
        times += [message.end] + [time for time, _ in message.cancellations]
        return any(start - SHIPPING_MARGIN_S < time < end + SHIPPING_MARGIN_S for start, end in self.failovers for time in times if time is not None)

    def has_defined_position(self, message):
        """Release 0.3.0 does not order the timers that are pending at a seal. Without offsets, copies of a message cannot be told apart."""
        is_old_timer = message.due is not None and message.time < self.upgrade_end
        return not is_old_timer and message.id not in self.repeated_ids and not self.may_be_unshipped(message)

    def replace_offsets(self):
        """A failover and the conversion of sealed queues change offsets, so the first deliveries to a reference group define the order."""
        first_deliveries = {}
        for group in REFERENCE_GROUPS:
            for delivery in self.deliveries[group]:
                if first_deliveries.setdefault(delivery.id, (len(first_deliveries), delivery.broker_id))[1] != delivery.broker_id and delivery.id[0] != "n":
                    self.repeated_ids.add(delivery.id)
        for deliveries in self.deliveries.values():
            for index, delivery in enumerate(deliveries):
                offset, broker_id = first_deliveries.get(delivery.id, (-1, ""))
                deliveries[index] = delivery._replace(offset=offset, broker_id=broker_id if delivery.process[0] == "n" else delivery.broker_id)

    def get_fault_label(self, time):
        index = bisect.bisect_right(self.fault_times, time)
        return f"{self.faults[index - 1]['label']}@{self.fault_times[index - 1]:.0f}" if index else "no fault"

    def is_expected(self, message):
        """Returns whether every subscriber must receive the message."""
        if message.id in self.ambiguous_ids:
            return False
        if message.outcome != "acknowledged" or message.transaction and not self.ledger.get(message.transaction, (False,))[0]:
            return False
        results = [result for _, result in message.cancellations]
        return not results or "cancelled" not in results and any(map(is_already_fired, results))


def is_already_fired(result):
    return bool(re.search("already.(fired|due)", result, re.I))


def get_group_id(copies):
    return int(next(iter(copies))[0].split("-")[1])


def is_subscribed(group, message):
    return (message.topic == "bulk") == group.endswith("_bulk") and (message.tag == "red" or not group.endswith("_red"))


def is_ordered(group):
    return group in ("n_ordered", "n_batch", "n_red", "n_bulk", "r_ordered", "r_red") or "fifo" in group or "lagging" in group


def list_undelivered(history):
    expected = [message for message in history.messages.values() if history.is_expected(message)]
    for group in history.groups:
        handled = {delivery.id for delivery in history.deliveries[group] if delivery.is_handled}
        yield from ((group, message) for message in expected if message.id not in handled and is_subscribed(group, message))


class Checker:
    def __init__(self, history):
        self.history = history
        self.violations = []
        self.tables = defaultdict(lambda: defaultdict(Counter))  # Title to fault to column to value.
        self.copies = defaultdict(dict)  # Message id to the broker's id of each stored copy to its first reference delivery.
        for group in REFERENCE_GROUPS:
            for delivery in history.deliveries[group]:
                self.copies[delivery.id].setdefault((delivery.broker_id, delivery.offset), delivery)
        self.check_sends()
        self.check_send_progress()
        self.check_stored_order()
        for group in history.groups:
            self.check_deliveries(group)
            if is_ordered(group):
                self.check_delivery_order(group)
        for group, message in list_undelivered(history):
            self.add_violation("P1 undelivered", group, message.end, f"{message.id} {message.topic}/{message.key} acknowledged at {message.end:.2f}")
        self.check_other_events()

    def add_violation(self, rule, subject, time, description):
        self.violations.append(Violation(rule, subject, time, description))

    def record_maximum(self, title, column, time, value):
        row = self.tables[title][self.history.get_fault_label(time)]
        row[column] = max(row[column], round(value, 1))

    def record_count(self, title, column, time):
        self.tables[title][self.history.get_fault_label(time)][column] += 1

    def list_outages(self, message):
        """After a move, a message id no longer names the group that has the message."""
        copies = self.copies.get(message.id)
        if copies and not self.history.has_moves:
            return self.history.outages.get(get_group_id(copies), [])
        return sorted(outage for outages in self.history.outages.values() for outage in outages)

    def check_sends(self):
        for message in self.history.messages.values():
            client = message.id[0] + ("_bulk" if message.topic == "bulk" else "") + "_producer"
            copies = self.copies.get(message.id, {})
            if len(copies) > 1:
                kind = "transaction" if message.transaction else "timer" if message.due else "message"
                self.add_violation(f"{kind} stored twice", client, min(message.end, message.time + 5),
                                   f"{message.id} sent {message.time:.2f} to {message.end:.2f}: {list(copies)}")
            if message.outcome == "acknowledged":
                self.record_maximum("slowest acknowledgement (s)", client, message.end, message.end - message.time)
                if copies and any(is_certain and lost + 0.05 < message.time and message.end < healed
                                  for lost, healed, _, is_certain in self.history.outages.get(get_group_id(copies), [])):
                    self.add_violation("P1 acknowledged without a majority", client, message.end, message.id)
                if message.id[0] == "n" and copies and message.detail != next(iter(copies))[0] and not self.history.may_be_unshipped(message):
                    self.add_violation("message id differs from SendResult", client, message.end, message.id)
            elif message.outcome == "weak":
                self.add_violation("P1 weak acknowledgement", client, message.end, message.id)
            elif message.outcome != "interrupted":
                self.record_count("failed sends", f"{client[:-9]}_{message.outcome}", message.end)
            results = {result for _, result in message.cancellations}
            if "cancelled" in results and any(map(is_already_fired, results)) and not self.history.may_be_unshipped(message):
                self.add_violation("cancellation results conflict", client, message.due, f"{message.id} {message.cancellations}")
            if any(is_already_fired(result) and time < message.due for time, result in message.cancellations):
                self.add_violation("P4 already_fired before the due time", client, message.due, f"{message.id} due {message.due:.3f} {message.cancellations}")
            if message.transaction == message.id and message.outcome == "acknowledged" and message.id not in self.history.ledger:
                self.add_violation("P3 never checked", client, message.end, message.id)

    def check_send_progress(self):
        """Finds producers that get no acknowledgement although no fault is active."""
        history = self.history
        steps = history.list_steps(*{fault["action"] for fault in history.faults} - {"none", "rejoin"})
        stop_time = next(event["time"] for event in history.events if event["type"] == "stop")
        for kind in {message.id[0] for message in history.messages.values()}:
            times = sorted(message.end for message in history.messages.values() if message.id[0] == kind and message.outcome == "acknowledged")
            for start, end in zip(times, times[1:] + [stop_time]):
                if end - start - sum(max(0, min(end, last) - max(start, first)) for first, last in steps) > MAX_SEND_PAUSE_S[kind]:
                    self.add_violation("sends fail without a fault", kind + "_producer", start, f"no acknowledgement from {start:.1f} to {end:.1f}")

    def check_stored_order(self):
        """Compares each key's offsets with the order of its sends, or of its due times."""
        self.sequences = defaultdict(list)
        for copies in self.copies.values():
            for delivery in copies.values():
                if delivery.id in self.history.messages and self.history.has_defined_position(self.history.messages[delivery.id]):
                    self.sequences[delivery.topic, delivery.key].append(delivery)
        for (topic, key), sequence in self.sequences.items():
            sequence.sort(key=lambda delivery: delivery.offset)
            if len({delivery.queue for delivery in sequence}) > 1 and not self.history.has_splits:
                self.add_violation("P2 key in two queues", "log", sequence[0].time, f"{topic}/{key}")
            latest, latest_due, last_calls, seen = None, None, {}, set()
            for delivery in sequence:
                message = self.history.messages[delivery.id]
                client = message.id[0] + "_producer"
                if message.due is not None:
                    upper_due = message.end + message.delay if message.delay else message.due
                    if latest_due and not message.transaction and message.outcome == "acknowledged" and message.id not in seen \
                            and max(upper_due, message.end) + 0.002 < latest_due.due:
                        self.add_violation("P2 timer behind one with a later due time", client, delivery.time,
                                           f"{message.id} due {message.due:.3f} acknowledged {message.end:.3f} behind {latest_due.id} due {latest_due.due:.3f}")
                    if not latest_due or message.due > latest_due.due:
                        latest_due = message
                else:
                    if latest and message.end < latest.time:
                        kind = "second copy" if message.id in seen else message.outcome + " send"
                        self.add_violation(f"P2 {kind} stored behind a later send", client, message.end,
                                           f"{topic}/{key}: {message.id} ({message.time:.3f} to {message.end:.3f}, offset {delivery.offset}) "
                                           f"behind {latest.id} (sent {latest.time:.3f})")
                    if message.id[0] == "n" and not message.transaction:
                        if last_calls.get(message.process, -INFINITY) > message.time:
                            self.add_violation("P2 pipelined sends reordered", client, message.time, message.id)
                        last_calls[message.process] = message.time
                    if not latest or message.time > latest.time:
                        latest = message
                seen.add(message.id)

    def check_deliveries(self, group):
        history, seen, handled = self.history, set(), set()
        for delivery in history.deliveries[group]:
            message = history.messages.get(delivery.id)
            if not message or not is_subscribed(group, message):
                self.add_violation("unexpected message", group, delivery.time, str(delivery))
                continue
            if (delivery.topic, delivery.key, delivery.checksum) != (message.topic, message.key, message.checksum):
                self.add_violation("altered message", group, delivery.time, str(delivery))
            if delivery.id in handled:
                self.record_count("duplicate deliveries", group, delivery.time)
            if delivery.is_handled:
                handled.add(delivery.id)
            if delivery.id in seen:
                continue
            seen.add(delivery.id)
            client = message.id[0] + "_producer"
            description = f"{message.id} sent {message.time:.2f} to {message.end:.2f}"
            if message.outcome == "refused":
                self.add_violation("P1 refused send delivered", client, message.end, f"{description}: {message.detail}")
            if any(result == "cancelled" for _, result in message.cancellations) and not history.may_be_unshipped(message):
                self.add_violation("cancelled timer delivered", client, message.end, description)
            ready = message.end
            if message.transaction:
                is_committed, decided = history.ledger.get(message.transaction, (False, 0))
                if (not is_committed or delivery.time < decided) and message.id not in history.ambiguous_ids:
                    self.add_violation("P3 uncommitted message delivered", client, message.time, description)
                ready = max(ready, decided)
            if message.due is None:
                if message.outcome == "acknowledged" and "lagging" not in group and not history.may_be_unshipped(message):
                    self.record_maximum("longest delivery delay of other messages (s)", group, min(delivery.time, ready + 5), delivery.time - ready)
                continue
            if delivery.time < message.due:
                self.add_violation("P4 early", client, delivery.time, f"{description} delay {message.delay} due {message.due:.3f}")
                self.record_maximum("earliest timer (s)", group, delivery.time, message.due - delivery.time)
            if message.transaction:
                ready = self.get_commit_times().get(message.transaction, INFINITY)
            if message.outcome != "acknowledged" or ready == INFINITY or "lagging" in group or history.may_be_unshipped(message):
                continue
            due = start = max(ready, message.due)
            for lost, returned in sorted((outage[0], outage[2]) for outage in self.list_outages(message)):
                if lost < start + LATENESS_LIMIT_S and start < returned:
                    start = returned
            lateness, fault_time = delivery.time - start, min(delivery.time, due + LATENESS_LIMIT_S)
            self.record_maximum("worst timer lateness with a majority (s)", group, fault_time, lateness)
            if lateness > LATENESS_LIMIT_S:
                self.add_violation("P4 late", group, fault_time, f"{lateness:.1f} s: {message.id} due {due:.2f} at {delivery.time:.2f} {delivery.process} {delivery.queue} {delivery.broker_id}")

    def get_commit_times(self):
        """Returns when each transaction's decision was confirmed, or else when its last check was answered."""
        if not hasattr(self, "commit_times"):
            self.commit_times = {}
            for expected_kind in ("check", "decision"):
                for time, _, kind, fields in sorted(self.history.others):
                    if kind == expected_kind and (kind == "check" or fields[1] == "ok"):
                        self.commit_times[self.history.ledger_names.get(fields[0], fields[0])] = time
        return self.commit_times

    def check_delivery_order(self, group):
        indexes = {}
        for sequence in self.sequences.values():
            selected = [delivery for delivery in sequence if is_subscribed(group, self.history.messages[delivery.id])]
            indexes.update({(delivery.id, delivery.offset): index for index, delivery in enumerate(selected)})
        highest, last_of_group, last_of_process = {}, {}, {}
        for delivery in self.history.deliveries[group]:
            index = indexes.get((delivery.id, delivery.offset))
            if index is None:
                if delivery.id in self.copies and self.history.has_defined_position(self.history.messages[delivery.id]):
                    self.add_violation("offset differs between consumer groups", group, delivery.time, str(delivery))
                continue
            key = (delivery.topic, delivery.key)
            description = f"{delivery.topic}/{delivery.key} index {index} ({delivery.id}) at {delivery.time:.3f} in {delivery.process}"
            if index > highest.get(key, -1) + 1 and (delivery.is_handled or group not in ("n_batch", "n_bulk", "n_lagging_bulk")):
                self.add_violation("P2 skipped", group, delivery.time, f"{description} after {highest.get(key, -1)}")
            elif delivery.is_handled and index > last_of_group.get(key, -1) + 1:
                is_overlap = index == last_of_process.get((key, delivery.process), -1) + 1
                self.add_violation("P2 two members interleave a key" if is_overlap else "P2 gap in a redelivery", group, delivery.time,
                                   f"{description} after {last_of_group.get(key, -1)}")
            if delivery.is_handled:
                highest[key] = max(index, highest.get(key, -1))
                last_of_group[key] = last_of_process[key, delivery.process] = index

    def check_other_events(self):
        checked = set()
        for time, process, kind, fields in sorted(self.history.others):
            if kind in ("terminated", "uncaught"):
                self.add_violation(f"client {kind}", process[:2], time, " ".join(fields))
            elif kind == "decision" and re.search("conflict|opposite_accepted|response-code=40000", fields[1], re.I):
                self.add_violation("P3 decision not final", process[:2], time, " ".join(fields))
            elif kind == "check":
                message = self.history.messages.get(self.history.ledger_names.get(fields[0], fields[0]))
                if message and message.id not in checked:
                    checked.add(message.id)
                    self.record_maximum("latest first check (s)", process[0] + "_producer", min(time, message.time + 7), time - message.time)
        for event in self.history.events:
            if event["type"] in ("process_failure", "operation_failure"):
                self.add_violation(event["type"].replace("_", " "), "cluster", event["time"], event["description"])
