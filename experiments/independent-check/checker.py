"""Checks the history directory given as the argument. Times are epoch microseconds on one machine."""
import gc
import sys
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass
from math import inf
from pathlib import Path

DEAD_LETTER_MODULUS = 1009
MAX_LATENESS_US = 5_000_000
# The most by which the record of a result is assumed to follow its report to the application.
REPORT_DELAY_US = 500_000
COMMIT_ORDER_TOPIC = "invoices"
CLOCK_WINDOW_US = 10_000_000
ORDERED_GROUPS = ("ordered", "batched", "filtered", "timing", "rocketmq_ordered", "grpc_ordered")
LATENESS_RULES = {"timing": "late", "rocketmq_timing": "late_for_rocketmq", "grpc_timing": "late_for_grpc"}
SUBSCRIPTIONS = {
    "ordered": lambda send: True,
    "batched": lambda send: True,
    "rocketmq_ordered": lambda send: True,
    "rocketmq_filtered": lambda send: send.topic == "orders" and send.tag == "red",
    "rocketmq_timing": lambda send: send.topic == "timers",
    "grpc_ordered": lambda send: True,
    "grpc_filtered": lambda send: send.topic == "orders" and send.tag == "red",
    "grpc_timing": lambda send: send.topic == "timers",
    "filtered": lambda send: send.topic == "orders" and send.tag == "red",
    "unordered": lambda send: send.topic in ("orders", "payments"),
    "timing": lambda send: send.topic == "timers",
    "dead": lambda send: send.topic in ("orders", "payments") and send.number % DEAD_LETTER_MODULUS == 0,
}

Delivery = namedtuple("Delivery", "time number topic key tag checksum message_id queue offset status member")
BulkCount = namedtuple("BulkCount", "topic outcome delivered_group_count is_reordered count")


@dataclass(slots=True)
class Send:
    time: int
    number: int
    topic: str
    key: str
    tag: str
    checksum: str
    due_time: int
    transaction_number: int
    sender: str
    outcome: str = "incomplete"
    result_time: float = inf
    detail: str = ""  # The message id or the error code.

    def get_acknowledgement_time(self):
        return self.result_time if self.outcome == "acknowledged" else inf

    def is_native(self):
        return self.sender.isdigit()

    def get_protocol(self):
        return "native" if self.is_native() else "gRPC" if "grpc" in self.sender else "RocketMQ"


def read_events(path):
    with open(path) as file:
        for line in file:
            if line.endswith("\n"):  # SIGKILL can truncate the last line.
                time, *fields = line.split()
                yield int(time), list(map(sys.intern, fields))


def estimate_clock_offsets(directory):
    """Returns each node's lowest and highest possible clock offset, from the tightest bounds in each window."""
    windows = defaultdict(lambda: (-inf, inf))
    for path in directory.glob("clocks"):
        for response_time, (node, request_time, node_time) in read_events(path):
            window = int(node), response_time // CLOCK_WINDOW_US
            lower, upper = windows[window]
            windows[window] = max(lower, int(node_time) - response_time), min(upper, int(node_time) - int(request_time))
    bounds = defaultdict(list)
    for (node, _), (lower, upper) in windows.items():
        bounds[node] += lower, upper
    return {node: (min(values), max(values)) for node, values in sorted(bounds.items())}


class History:
    def __init__(self, directory):
        self.sends, self.transaction_ids, self.ledger = {}, {}, {}
        self.decisions, self.cancellations = defaultdict(list), defaultdict(set)
        self.resend_counts, self.last_check_times = Counter(), {}
        for path in directory.glob("producer*"):
            for time, (kind, *fields) in read_events(path):
                self.add_producer_event(time, kind, fields)
        self.faults = [event for path in directory.glob("faults*") for event in read_events(path)]
        self.growth_intervals = self.get_intervals("growth")
        self.clock_offsets = estimate_clock_offsets(directory)
        self.majority_clock_offsets = self.list_majority_clock_offsets()
        self.bulk_counts = [BulkCount(*fields[:2], int(fields[2]), fields[3] == "true", int(fields[4]))
                            for path in directory.glob("bulk*") for _, fields in read_events(path)]
        self.deliveries = {
            group: sorted(
                (Delivery(time, int(fields[0]), *fields[1:7], int(fields[7]), fields[8], path.name)
                 for path in directory.glob(f"consumer-{group}-*") for time, fields in read_events(path)),
                key=lambda delivery: delivery.time)
            for group in SUBSCRIPTIONS}
        # Only a native consumer sees the broker group of a message that a RocketMQ client sent.
        self.native_ids = {delivery.number: delivery.message_id for delivery in self.deliveries["ordered"]}
        self.native_queues = {delivery.number: delivery.queue for delivery in self.deliveries["timing"]}

    def add_producer_event(self, time, kind, fields):
        if kind == "send":
            number = int(fields[0])
            self.sends[number] = Send(time, number, *fields[1:5], 1000 * int(fields[5]), int(fields[6]), fields[7])
        elif kind == "result":
            send = self.sends[int(fields[0])]
            send.result_time, send.outcome, send.detail = time, fields[1], fields[2]
        elif kind == "prepared":
            self.transaction_ids[int(fields[0])] = fields[1]
        elif kind == "ledger":
            self.ledger[fields[0]] = (time, fields[1])
        elif kind == "decision":
            self.decisions[fields[0]].append((time, fields[1], fields[2]))
        elif kind == "resend":
            self.resend_counts[int(fields[0])] += 1
        elif kind == "check":
            self.last_check_times[fields[0]] = time
        elif kind == "cancel":
            self.cancellations[int(fields[0])].add(fields[1])
        else:
            raise ValueError(f"unknown producer event {kind!r}")

    def get_intervals(self, kind):
        return [(fields[1], int(fields[2]), time) for time, fields in self.faults if fields[0] == kind]

    def get_broker_group(self, send):
        message_id = send.detail if send.is_native() and send.outcome == "acknowledged" else self.native_ids.get(send.number)
        return message_id and message_id.split("-")[1]

    def get_firing_group(self, send):
        return self.get_broker_group(send)

    def list_majority_clock_offsets(self):
        """Returns, by broker group, the most by which two of its three clocks were ahead of the clients' clock."""
        offsets = defaultdict(list)
        for node, (_, upper) in self.clock_offsets.items():
            offsets[str(node // 3)].append(upper)
        return {group: sorted(values)[1] for group, values in offsets.items()}

    def get_final_states(self, transaction_id):
        """Returns each state that the ledger or a response implies. More than one is a violation."""
        states = {self.ledger.get(transaction_id, (0, "UNKNOWN"))[1]} - {"UNKNOWN"}
        for _, state, outcome in self.decisions.get(transaction_id, ()):
            if outcome == "OK":
                states.add(state)
            elif outcome == "TRANSACTION_CONFLICT":
                states |= {"COMMITTED", "ROLLED_BACK"} - {state}
        return states

    def get_confirmation_time(self, send):
        """Returns when the client knew that the message was stored and, in a transaction, committed."""
        if not send.transaction_number:
            return send.get_acknowledgement_time()
        decisions = self.decisions.get(self.transaction_ids.get(send.transaction_number), ())
        return min((time for time, state, outcome in decisions if (state, outcome) == ("COMMITTED", "OK")), default=inf)

    def get_release_time(self, send):
        """Returns the confirmation time or, without one, when the producer answered the transaction's last check."""
        time = self.get_confirmation_time(send)
        return time if time < inf else self.last_check_times.get(self.transaction_ids.get(send.transaction_number), inf)

    def get_earliest_commit_position(self, send):
        """Returns the time of the decision, or of an earlier seal at which the transaction may have been open."""
        decision_time = self.ledger.get(self.transaction_ids.get(send.transaction_number), (send.time,))[0]
        return min([decision_time] + [max(start, send.time) for _, start, end in self.growth_intervals if send.time < end])

    def get_expectation(self, send):
        """Returns 'required', 'optional', or the reason why the message must not be delivered."""
        if send.outcome == "refused":
            return "refused"
        if send.transaction_number:
            if "COMMITTED" not in self.get_final_states(self.transaction_ids.get(send.transaction_number)):
                return "uncommitted"
        results = self.cancellations.get(send.number, ())
        if "CANCELLED" in results:
            return "cancelled"
        is_certain = send.outcome == "acknowledged" and (not results or "ALREADY_FIRED" in results)
        return "required" if is_certain else "optional"


def check_outcomes(history):
    intervals = history.get_intervals("no_majority")
    for send in history.sends.values():
        if send.outcome not in ("acknowledged", "refused", "unknown"):
            yield "unclassified_outcome", send
        elif send.outcome == "acknowledged":
            for group, start, end in intervals:
                if start < send.time and send.result_time < end and history.get_broker_group(send) == group:
                    yield "acknowledged_without_majority", send
    for transaction_id, decisions in history.decisions.items():
        if len(history.get_final_states(transaction_id)) > 1:
            yield "decision_changed", (transaction_id, history.ledger.get(transaction_id), decisions)
        if any(outcome == "TRANSACTION_NOT_FOUND" for _, _, outcome in decisions):
            yield "transaction_lost", (transaction_id, decisions)
    for number, results in history.cancellations.items():
        if {"CANCELLED", "ALREADY_FIRED"} <= results:
            yield "cancelled_and_fired", history.sends[number]
        if "TIMER_NOT_FOUND" in results and history.get_expectation(history.sends[number]) != "uncommitted":
            yield "timer_lost", history.sends[number]


def check_availability(history):
    """Odd native senders share a producer with the default send timeout. Its send may fail only if it overlaps a period
    without a majority or without space, or if it was called behind such a send of its key, before that one's result."""
    outages = [interval for kind in ("outage", "first_election", "no_space") for interval in history.get_intervals(kind)]
    failed_calls, excused_sends = defaultdict(list), defaultdict(list)
    for send in history.sends.values():
        if send.outcome != "acknowledged" and send.is_native() and int(send.sender) % 2:
            failed_calls[send.transaction_number or send.number].append(send)

    def is_excused(send):
        return any(send.time < end and start < send.result_time for _, start, end in outages) or (
            (send.outcome, send.detail) == ("refused", "PREDECESSOR_REJECTED")
            and any(send.time < earlier.result_time for earlier in excused_sends[send.topic, send.key]))

    # The messages of a transaction are one call, and fail together.
    for sends in sorted(failed_calls.values(), key=lambda sends: sends[0].time):
        if any(map(is_excused, sends)):
            for send in sends:
                excused_sends[send.topic, send.key].append(send)
        else:
            yield from (("failed_with_majority", send) for send in sends)


def check_successors(history):
    """A failed send fails each later send of its key that was called before the failure was reported."""
    sends = [history.sends[number] for number in sorted(history.sends) if history.sends[number].key.startswith("pipelined")]
    previous_sends, failures = {}, {}
    for next_send in sends:
        # A sender's call has returned when it records its next send.
        if send := previous_sends.get(next_send.sender):
            failure = failures.get(send.key)
            if send.outcome != "acknowledged":
                failures[send.key] = send
            elif failure and next_send.time < failure.result_time - REPORT_DELAY_US:
                yield "acknowledged_behind_failure", (send, failure)
        previous_sends[next_send.sender] = next_send


def check_completeness(history):
    expectations = {number: history.get_expectation(send) for number, send in history.sends.items()}
    # An optional message that one group received is stored, so it is required in all groups.
    delivered = {delivery.number for deliveries in history.deliveries.values() for delivery in deliveries}
    for number in delivered & expectations.keys():
        if expectations[number] == "optional":
            expectations[number] = "required"
        elif expectations[number] != "required":
            yield f"delivered_{expectations[number]}", history.sends[number]
    for group, is_subscribed in SUBSCRIPTIONS.items():
        completed = {delivery.number for delivery in history.deliveries[group]
                     if delivery.status == "handled"
                     or (group == "unordered" and delivery.number % DEAD_LETTER_MODULUS == 0)}
        for number in expectations.keys() - completed:
            if expectations[number] == "required" and is_subscribed(history.sends[number]):
                yield "lost", (group, history.sends[number])


def check_content(history):
    locations, numbers = defaultdict(set), {}
    clock_offsets = history.list_majority_clock_offsets()
    for group, deliveries in history.deliveries.items():
        is_rocketmq, is_grpc = group.startswith("rocketmq"), group.startswith("grpc")
        for delivery in deliveries:
            send = history.sends.get(delivery.number)
            if not send or delivery[2:6] != (
                    "%DLQ%unordered" if group == "dead" else send.topic, send.key, send.tag, send.checksum):
                yield "content_changed", (delivery, send)
                continue
            if not SUBSCRIPTIONS[group](send):
                yield "not_subscribed", delivery
            # The gRPC client gives each resend of the application a new id.
            has_sender_id = (group != "dead" and (is_rocketmq or is_grpc or send.is_native())
                             and not send.sender.startswith("repeating_grpc"))
            if has_sender_id and send.outcome == "acknowledged" and delivery.message_id != send.detail:
                yield "message_id_changed", (delivery, send)
            if send.due_time and delivery.time + clock_offsets.get(history.get_broker_group(send), 0) < send.due_time:
                yield "early", (delivery, send)
            if send.transaction_number:
                transaction_id = history.transaction_ids.get(send.transaction_number)
                if delivery.time < history.ledger.get(transaction_id, (inf,))[0]:
                    yield "delivered_before_decision", (delivery, send)
            if group in ORDERED_GROUPS and not is_grpc:
                # The two libraries number queues differently, and a gRPC client sees none.
                location = (is_rocketmq, delivery.topic, delivery.queue, delivery.offset)
                copies = locations[is_rocketmq, send.number]
                if numbers.setdefault(location, send.number) != send.number:
                    yield "offset_not_unique", delivery
                elif location not in copies:
                    # An application's resend is a new message, but a client's own retry is not.
                    if len(copies) > history.resend_counts[send.number]:
                        yield "stored_twice", (delivery, send)
                    copies.add(location)


def check_first_delivery_order(history, sends):
    """Scans one key's messages backward for a later-delivered message that had to come first."""
    lowest_numbers, earliest_acknowledgement, earliest_firing = {}, inf, inf
    for send in reversed(sends):
        if send.due_time:
            if earliest_firing < send.due_time:
                yield "due_time_order", send
            # Due times pass on the broker group's clocks, and the confirmation has the clients' clock.
            clock_offset = history.majority_clock_offsets.get(history.get_broker_group(send), 0)
            earliest_firing = min(earliest_firing, max(send.due_time, history.get_confirmation_time(send) + clock_offset))
            continue
        if send.topic == COMMIT_ORDER_TOPIC and send.transaction_number:
            if earliest_acknowledgement < history.get_earliest_commit_position(send):
                yield "commit_order", send
            earliest_acknowledgement = min(earliest_acknowledgement, history.get_confirmation_time(send))
            continue
        if lowest_numbers.get(send.sender, inf) < send.number:
            yield "call_order", send
        elif earliest_acknowledgement < send.time:
            yield "acknowledgement_order", send
        lowest_numbers[send.sender] = min(send.number, lowest_numbers.get(send.sender, inf))
        earliest_acknowledgement = min(earliest_acknowledgement, send.get_acknowledgement_time())


def check_order(history):
    resume_times = defaultdict(list)
    for time, fields in history.faults:
        if fields[0] == "member" and fields[2] == "SIGCONT":
            resume_times[fields[1]].append(time)
    for group in ORDERED_GROUPS:
        deliveries_by_key = defaultdict(list)
        for delivery in history.deliveries[group]:
            # A sealed queue fires its timers independently of its successors.
            queue = history.native_queues.get(delivery.number) if delivery.topic == "timers" and history.growth_intervals else None
            deliveries_by_key[delivery.topic, delivery.key, queue].append(delivery)
        for deliveries in deliveries_by_key.values():
            ranks, previous_calls, next_rank = {}, {}, 0
            handled_count, may_overlap = 0, False
            for delivery in deliveries:
                rank = ranks.setdefault((delivery.number, delivery.offset), len(ranks))
                # A call that was running when its member was paused may overlap with the new owner's calls.
                previous_time = previous_calls.get(delivery.member, 0)
                if previous_time != delivery.time:  # The messages of a batch have the same time.
                    may_overlap = any(previous_time < time < delivery.time for time in resume_times[delivery.member])
                if rank > (handled_count if may_overlap else next_rank):
                    yield "skipped", (delivery, f"rank {rank}, expected at most {next_rank}")
                next_rank = max(rank + (delivery.status != "failed"), next_rank if may_overlap else 0)
                handled_count = max(handled_count, next_rank)
                previous_calls[delivery.member] = delivery.time
            # A second stored copy must not follow a later message of its key either.
            sends = [history.sends[number] for number, _ in ranks if number in history.sends]
            yield from check_first_delivery_order(history, sends)


def measure_lateness(history, consumer_group):
    """Yields each timer's lateness, from the latest of its due time, its confirmation and an outage's end."""
    outages = history.get_intervals("outage")
    outages.sort(key=lambda outage: outage[1])
    for delivery in {delivery.number: delivery for delivery in reversed(history.deliveries[consumer_group])}.values():
        if send := history.sends.get(delivery.number):
            start_time = max(send.due_time, history.get_release_time(send))
            for group, start, end in outages:
                if group in (None, history.get_firing_group(send)) and start < start_time + MAX_LATENESS_US:
                    start_time = max(start_time, end)
            yield delivery.time - start_time, delivery


def check_lateness(history):
    for group, rule in LATENESS_RULES.items():
        yield from ((rule, item) for item in measure_lateness(history, group) if item[0] > MAX_LATENESS_US)


def check_bulk_load(history):
    """BulkLoad.java has two consumer groups, and reports how many messages had each combination of results."""
    for item in history.bulk_counts:
        if item.outcome not in ("ACKNOWLEDGED", "REFUSED", "UNKNOWN"):
            yield "bulk_unclassified_outcome", item
        elif item.outcome == "REFUSED" and item.delivered_group_count:
            yield "bulk_delivered_refused", item
        elif item.delivered_group_count == 1 or (item.outcome == "ACKNOWLEDGED" and not item.delivered_group_count):
            yield "bulk_lost", item
        if item.is_reordered:
            yield "bulk_reordered", item


def print_fault_effects(history):
    """Prints the worst results from each fault's start until 5 s after its end. These are not rules."""
    lateness = {group: list(measure_lateness(history, group)) for group in LATENESS_RULES}
    for description, start, end in history.get_intervals("effect"):
        sends = [send for send in history.sends.values() if start < send.time < end + MAX_LATENESS_US]
        native_sends = [send for send in sends if send.is_native() and int(send.sender) % 2]
        latency = max((send.result_time - send.time for send in native_sends), default=0)
        maxima = [max([0] + [value for value, delivery in items if start < delivery.time - value < end + MAX_LATENESS_US])
                  for items in lateness.values()]
        failure_counts = Counter(send.get_protocol() for send in sends if send.outcome != "acknowledged")
        print(f"{description}: send latency {latency / 1000:.0f} ms,",
              f"failed {sum(send.outcome != 'acknowledged' for send in native_sends)} of {len(native_sends)},",
              f"RocketMQ failed {failure_counts['RocketMQ']}, gRPC {failure_counts['gRPC']},",
              f"lateness {maxima[0] / 1000:.0f} ms, RocketMQ {maxima[1] / 1000:.0f} ms, gRPC {maxima[2] / 1000:.0f} ms")


def print_counts(history):
    sends = history.sends.values()
    counters = {
        "faults": Counter(fields[1] if fields[0] == "fault" else f"member_{fields[2]}"
                          for _, fields in history.faults if fields[0] in ("fault", "member")),
        **{f"{protocol} outcomes": Counter(send.outcome for send in sends if send.get_protocol() == protocol)
           for protocol in ("native", "RocketMQ", "gRPC")},
        "bulk outcomes": sum((Counter({item.outcome: item.count}) for item in history.bulk_counts), Counter()),
        "clock offset ranges in microseconds": history.clock_offsets,
        "send errors": Counter(send.detail for send in sends if send.outcome != "acknowledged"),
        "decisions": Counter(outcome for decisions in history.decisions.values() for _, _, outcome in decisions),
        "cancellations": Counter(result for results in history.cancellations.values() for result in results),
        "handler calls": {group: len(deliveries) for group, deliveries in history.deliveries.items()},
    }
    for name, counter in counters.items():
        print(f"{name}: {dict(counter)}")
    print(f"transactions: {len(history.transaction_ids)}")
    print(f"maximum timer lateness: {max(value for value, _ in measure_lateness(history, 'timing')) / 1000:.0f} ms")
    copies = {(delivery.number, delivery.offset) for delivery in history.deliveries["ordered"]}
    print(f"additional stored copies: {len(copies) - len(history.native_ids)}")
    print_fault_effects(history)


def main():
    gc.disable()  # Millions of acyclic objects stay reachable until the exit.
    history = History(Path(sys.argv[1]))
    print_counts(history)
    violations = Counter()
    for check in (check_outcomes, check_availability, check_successors, check_completeness, check_content, check_order,
                  check_lateness, check_bulk_load):
        for rule, evidence in check(history):
            violations[rule] += 1
            if violations[rule] <= 5:
                print(f"VIOLATION {rule}: {evidence}")
    print(f"violations: {dict(violations)}")
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
