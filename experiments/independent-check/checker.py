"""Checks the history directory given as the argument. Times are epoch microseconds on one machine."""
import gc
import sys
from collections import Counter, defaultdict, namedtuple
from dataclasses import dataclass
from math import inf
from pathlib import Path

DEAD_LETTER_MODULUS = 1009
MAX_LATENESS_US = 5_000_000
ORDERED_GROUPS = ("ordered", "filtered", "timing")
SUBSCRIPTIONS = {
    "ordered": lambda send: True,
    "filtered": lambda send: send.topic == "orders" and send.tag == "red",
    "unordered": lambda send: send.topic != "timers",
    "timing": lambda send: send.topic == "timers",
    "dead": lambda send: send.topic != "timers" and send.number % DEAD_LETTER_MODULUS == 0,
}

Delivery = namedtuple("Delivery", "time number topic key tag checksum message_id queue offset is_handled member")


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


def read_events(path):
    with open(path) as file:
        for line in file:
            if line.endswith("\n"):  # SIGKILL can truncate the last line.
                time, *fields = line.split()
                yield int(time), fields


class History:
    def __init__(self, directory):
        self.sends, self.transaction_ids, self.ledger = {}, {}, {}
        self.decisions, self.cancellations = defaultdict(list), defaultdict(set)
        for time, (kind, *fields) in read_events(directory / "producer"):
            self.add_producer_event(time, kind, fields)
        self.faults = list(read_events(directory / "faults"))
        self.deliveries = {
            group: sorted(
                (Delivery(time, int(fields[0]), *fields[1:7], int(fields[7]), fields[8] == "handled", path.name)
                 for path in directory.glob(f"consumer-{group}-*") for time, fields in read_events(path)),
                key=lambda delivery: delivery.time)
            for group in SUBSCRIPTIONS}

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
        elif kind == "cancel":
            self.cancellations[int(fields[0])].add(fields[1])
        else:
            raise ValueError(f"unknown producer event {kind!r}")

    def get_intervals(self, kind):
        return [(fields[1], int(fields[2]), time) for time, fields in self.faults if fields[0] == kind]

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


def get_broker_group(message_id):
    return message_id.split("-")[1]


def check_outcomes(history):
    intervals = history.get_intervals("no_majority")
    for send in history.sends.values():
        if send.outcome not in ("acknowledged", "refused", "unknown"):
            yield "unclassified_outcome", send
        elif send.outcome == "acknowledged":
            for group, start, end in intervals:
                if start < send.time and send.result_time < end and get_broker_group(send.detail) == group:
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
    """Odd senders have the default send timeout, with which the failure of one node fails no send."""
    outages = history.get_intervals("outage")
    for send in history.sends.values():
        if send.outcome != "acknowledged" and int(send.sender) % 2:
            if not any(send.time < end and start < send.result_time for _, start, end in outages):
                yield "failed_with_majority", send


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
                     if delivery.is_handled or (group == "unordered" and delivery.number % DEAD_LETTER_MODULUS == 0)}
        for number in expectations.keys() - completed:
            if expectations[number] == "required" and is_subscribed(history.sends[number]):
                yield "lost", (group, history.sends[number])


def check_content(history):
    locations, numbers = {}, {}
    for group, deliveries in history.deliveries.items():
        for delivery in deliveries:
            send = history.sends.get(delivery.number)
            if not send or delivery[2:6] != (
                    "%DLQ%unordered" if group == "dead" else send.topic, send.key, send.tag, send.checksum):
                yield "content_changed", (delivery, send)
                continue
            if not SUBSCRIPTIONS[group](send):
                yield "not_subscribed", delivery
            if group != "dead" and send.outcome == "acknowledged" and delivery.message_id != send.detail:
                yield "message_id_changed", (delivery, send)
            if delivery.time < send.due_time:
                yield "early", (delivery, send)
            if send.transaction_number:
                transaction_id = history.transaction_ids.get(send.transaction_number)
                if delivery.time < history.ledger.get(transaction_id, (inf,))[0]:
                    yield "delivered_before_decision", (delivery, send)
            if group in ORDERED_GROUPS:
                location = (delivery.topic, delivery.queue, delivery.offset)
                if (locations.setdefault(send.number, location) != location
                        or numbers.setdefault(location, send.number) != send.number):
                    yield "offset_not_unique", (delivery, locations[send.number])


def check_first_delivery_order(history, sends):
    """Scans one key's messages backward for a later-delivered message that had to come first."""
    lowest_numbers, earliest_acknowledgement, earliest_firing = {}, inf, inf
    for send in reversed(sends):
        if send.due_time:
            if earliest_firing < send.due_time:
                yield "due_time_order", send
            earliest_firing = min(earliest_firing, max(send.due_time, history.get_confirmation_time(send)))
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
            deliveries_by_key[delivery.topic, delivery.key].append(delivery)
        for deliveries in deliveries_by_key.values():
            ranks, previous_calls, next_rank = {}, {}, 0
            handled_count = 0
            for delivery in deliveries:
                rank = ranks.setdefault(delivery.number, len(ranks))
                # A call that was running when its member was paused may overlap with the new owner's calls.
                may_overlap = any(previous_calls.get(delivery.member, 0) < time < delivery.time
                                  for time in resume_times[delivery.member])
                if rank > (handled_count if may_overlap else next_rank):
                    yield "skipped", (delivery, f"rank {rank}, expected at most {next_rank}")
                next_rank = max(rank + delivery.is_handled, next_rank if may_overlap else 0)
                handled_count = max(handled_count, next_rank)
                previous_calls[delivery.member] = delivery.time
            sends = [history.sends[number] for number in ranks if number in history.sends]
            yield from check_first_delivery_order(history, sends)


def measure_lateness(history):
    """Yields each timer's lateness, from the latest of its due time, its confirmation and an outage's end."""
    outages = history.get_intervals("outage")
    for delivery in {delivery.number: delivery for delivery in reversed(history.deliveries["timing"])}.values():
        if send := history.sends.get(delivery.number):
            start_time = max(send.due_time, history.get_confirmation_time(send))
            for group, start, end in outages:
                if group == get_broker_group(delivery.message_id) and start < start_time + MAX_LATENESS_US:
                    start_time = max(start_time, end)
            yield delivery.time - start_time, delivery


def check_lateness(history):
    return (("late", measurement) for measurement in measure_lateness(history) if measurement[0] > MAX_LATENESS_US)


def print_counts(history):
    sends = history.sends.values()
    counters = {
        "faults": Counter(fields[1] if fields[0] == "fault" else f"member_{fields[2]}"
                          for _, fields in history.faults if fields[0] in ("fault", "member")),
        "outcomes": Counter(send.outcome for send in sends),
        "send errors": Counter(send.detail for send in sends if send.outcome != "acknowledged"),
        "decisions": Counter(outcome for decisions in history.decisions.values() for _, _, outcome in decisions),
        "cancellations": Counter(result for results in history.cancellations.values() for result in results),
        "handler calls": {group: len(deliveries) for group, deliveries in history.deliveries.items()},
    }
    for name, counter in counters.items():
        print(f"{name}: {dict(counter)}")
    print(f"transactions: {len(history.transaction_ids)}")
    print(f"maximum timer lateness: {max(lateness for lateness, _ in measure_lateness(history)) / 1000:.0f} ms")


def main():
    gc.disable()  # Millions of acyclic objects stay reachable until the exit.
    history = History(Path(sys.argv[1]))
    print_counts(history)
    violations = Counter()
    for check in (check_outcomes, check_availability, check_completeness, check_content, check_order, check_lateness):
        for rule, evidence in check(history):
            violations[rule] += 1
            if violations[rule] <= 5:
                print(f"VIOLATION {rule}: {evidence}")
    print(f"violations: {dict(violations)}")
    sys.exit(1 if violations else 0)


if __name__ == "__main__":
    main()
