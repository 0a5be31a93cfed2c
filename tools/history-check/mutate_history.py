"""Changes a recorded history in memory, once for each rule, and verifies that the checker reports more violations of that rule.

Usage: mutate_history.py RUN_DIRECTORY. The run must include the consumer group n_batch, and no failover or upgrade.
"""
import sys
from collections import Counter

import checker
from known_issues import find_known_issue

GROUP = "n_batch"


def count_violations(history):
    """Counts only what no known issue explains."""
    return Counter(violation.rule for violation in checker.Checker(history).violations if not find_known_issue(history, violation))


def find_message(history, condition):
    return next(message for message in history.messages.values()
                if message.id[0] == "n" and history.is_expected(message) and not history.may_be_unshipped(message) and condition(message))


def find_order(history):
    return find_message(history, lambda message: message.topic == "orders" and not message.transaction)


def find_timer(history):
    return find_message(history, lambda message: message.due and not message.transaction and not message.cancellations)


def list_hot_indexes(deliveries):
    return [index for index, delivery in enumerate(deliveries) if (delivery.topic, delivery.key) == ("orders", "k0") and delivery.is_handled]


def change_deliveries(history, message, **fields):
    history.deliveries[GROUP] = [delivery._replace(**fields) if delivery.id == message.id else delivery for delivery in history.deliveries[GROUP]]


def drop_message(history):
    lost_id = find_order(history).id
    history.deliveries[GROUP] = [delivery for delivery in history.deliveries[GROUP] if delivery.id != lost_id]


def swap_deliveries(history):
    deliveries = history.deliveries[GROUP]
    first, second = list_hot_indexes(deliveries)[:2]
    deliveries[first], deliveries[second] = deliveries[second], deliveries[first]


def replay_with_gap(history):
    deliveries = history.deliveries[GROUP]
    indexes = list_hot_indexes(deliveries)
    deliveries.insert(indexes[3], deliveries[indexes[0]])


def store_first_send_last(history):
    deliveries = history.deliveries["n_ordered"]
    index = next(index for index in list_hot_indexes(deliveries) if history.messages[deliveries[index].id].outcome == "acknowledged")
    deliveries[index] = deliveries[index]._replace(offset=10**9)


def store_second_copy(history):
    deliveries, copied_id = history.deliveries["n_ordered"], find_order(history).id
    deliveries.append(next(delivery for delivery in deliveries if delivery.id == copied_id)._replace(offset=10**9))


def remove_acknowledgements(history):
    for message in history.messages.values():
        if message.id[0] == "n" and message.time > 1:
            message.outcome = "unknown"


MUTATIONS = {
    "sends fail without a fault": remove_acknowledgements,
    "P1 undelivered": drop_message,
    "P1 refused send delivered": lambda history: setattr(find_order(history), "outcome", "refused"),
    "P1 acknowledged without a majority": lambda history: history.outages[0].insert(0, [3.0, 6.0, 6.0, True]),
    "altered message": lambda history: change_deliveries(history, find_order(history), checksum="0"),
    "message stored twice": store_second_copy,
    "P2 skipped": swap_deliveries,
    "P2 gap in a redelivery": replay_with_gap,
    "P2 acknowledged send stored behind a later send": store_first_send_last,
    "P3 uncommitted message delivered":
        lambda history: history.ledger.update({find_message(history, lambda message: message.transaction).transaction: (False, 0)}),
    "P4 early": lambda history: change_deliveries(history, find_timer(history), time=find_timer(history).due - 0.001),
    "P4 late": lambda history: change_deliveries(history, find_timer(history), time=max(find_timer(history).due, find_timer(history).end) + 5.01),
    "process failure": lambda history: history.events.append(dict(type="process_failure", time=1.0, description="node0 exited with 1")),
    "cancelled timer delivered": lambda history: setattr(find_timer(history), "cancellations", ((0, "cancelled"),)),
}

baseline = count_violations(checker.History(sys.argv[1]))
detected_count = 0
for rule, apply_mutation in MUTATIONS.items():
    mutated = checker.History(sys.argv[1])
    apply_mutation(mutated)
    count = count_violations(mutated)[rule]
    detected_count += count > baseline[rule]
    print(f"{rule}: {baseline[rule]} violations before, {count} after")
print(f"result: {detected_count} of {len(MUTATIONS)} mutations detected")
sys.exit(int(detected_count < len(MUTATIONS)))
