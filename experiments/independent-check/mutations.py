"""Mutates a recorded history once for each rule, and exits with 1 if the checker misses a mutation."""
import copy
import gc
import sys
from collections import defaultdict
from dataclasses import replace
from math import inf
from pathlib import Path

import checker


def generate_mutations(history):
    """Yields (expected rule, check, history attribute, replaced entries of a dictionary or a new list)."""
    sends, ordered, timing = history.sends, history.deliveries["ordered"], history.deliveries["timing"]

    def list_first_deliveries(key):
        return sorted({item.number: item for item in reversed(ordered)
                       if (item.topic, item.key) == ("orders", key) and item.status == "handled"}.values())

    pipelined, hot = list_first_deliveries("pipelined-1-1"), list_first_deliveries("hot-0")
    first, second, third = pipelined[:3]
    send = sends[first.number]
    other_sender = next(item for item in reversed(hot) if sends[item.number].sender != sends[hot[0].number].sender)
    transactional = next(item for item in ordered if sends[item.number].transaction_number)
    clock_offset = history.list_majority_clock_offsets().get(history.get_broker_group(sends[timing[0].number]), 0)
    transaction_number = sends[transactional.number].transaction_number
    transaction_id = history.transaction_ids[transaction_number]
    timers = [item for item in timing if item.key == "timer-0" and sends[item.number].outcome == "acknowledged"]
    timers = [item for item in timers if item.queue == timers[-1].queue]
    late_timer = timers[0]._replace(time=timing[-1].time + 60_000_000)
    single_attempt = next(item for item in ordered if sends[item.number].sender.startswith("single"))
    retried = next(item for item in ordered
                   if sends[item.number].sender.startswith("repeating") and not history.resend_counts[item.number])
    checked_timer = next(item for item in timing
                         if history.get_release_time(sends[item.number]) < history.get_confirmation_time(sends[item.number]))

    check = checker.check_outcomes
    yield "unclassified_outcome", check, "sends", {send.number: replace(send, outcome="incomplete")}
    for group, start, end in history.get_intervals("no_majority")[:1]:
        yield "acknowledged_without_majority", check, "sends", {
            send.number: replace(send, time=start + 1, result_time=end - 1, detail=f"0-{group}-0")}
    yield "decision_changed", check, "decisions", {transaction_id: [(0, "COMMITTED", "OK"), (1, "ROLLED_BACK", "OK")]}
    yield "transaction_lost", check, "decisions", {transaction_id: [(0, "COMMITTED", "TRANSACTION_NOT_FOUND")]}
    yield "cancelled_and_fired", check, "cancellations", {timers[0].number: {"CANCELLED", "ALREADY_FIRED"}}
    yield "timer_lost", check, "cancellations", {timers[0].number: {"TIMER_NOT_FOUND"}}
    yield "failed_with_majority", checker.check_availability, "sends", {
        send.number: replace(send, outcome="refused", time=0, result_time=1)}
    for _, start, _ in history.get_intervals("outage")[:1]:
        end = ordered[-1].time
        timed_out = replace(send, number=-2, time=start, result_time=end + 10, outcome="refused", detail="TIMEOUT")
        successor = replace(timed_out, number=-1, time=end + 9, result_time=end + 20, detail="PREDECESSOR_REJECTED")
        for change in ({"key": "other"}, {"time": end + 11}, {"detail": "TIMEOUT"}, {"outcome": "unknown"}):
            yield "failed_with_majority", checker.check_availability, "sends", {-2: timed_out, -1: replace(successor, **change)}
        yield "failed_with_majority", checker.check_availability, "sends", {-2: replace(timed_out, sender="0"), -1: successor}
    yield "acknowledged_behind_failure", checker.check_successors, "sends", {
        send.number: replace(send, outcome="refused", result_time=ordered[-1].time)}

    invoices = defaultdict(dict)
    for item in ordered:
        if item.topic == checker.COMMIT_ORDER_TOPIC and item.key.startswith("order") and item.status == "handled":
            invoices[item.key].setdefault(item.number, item)
    before, committed, after = next(
        items.values() for items in invoices.values()
        if len(items) == 3 and all(history.get_confirmation_time(sends[number]) < inf for number in items))

    check = checker.check_completeness
    yield "lost", check, "deliveries", {"ordered": [item for item in ordered if item.number != first.number]}
    yield "lost", check, "deliveries", {"rocketmq_ordered": [
        item for item in history.deliveries["rocketmq_ordered"] if item.number != single_attempt.number]}
    yield "lost", check, "deliveries", {"batched": [
        item._replace(status="aborted") if item.number == first.number else item for item in history.deliveries["batched"]]}
    yield "delivered_refused", check, "sends", {send.number: replace(send, outcome="refused")}
    yield "delivered_uncommitted", check, "transaction_ids", {
        transaction_number: next(key for key, (_, state) in history.ledger.items() if state == "ROLLED_BACK")}
    yield "delivered_cancelled", check, "cancellations", {timers[0].number: {"CANCELLED"}}

    for rule, check, group, deliveries in [
        ("content_changed", checker.check_content, "ordered", [first._replace(checksum="-1")]),
        ("not_subscribed", checker.check_content, "filtered", [next(item for item in hot if item.tag == "blue")]),
        ("message_id_changed", checker.check_content, "ordered", [first._replace(message_id=second.message_id)]),
        ("early", checker.check_content, "timing", [timing[0]._replace(time=sends[timing[0].number].due_time - clock_offset - 1)]),
        ("delivered_before_decision", checker.check_content, "ordered",
         [transactional._replace(time=history.ledger[transaction_id][0] - 1)]),
        ("offset_not_unique", checker.check_content, "ordered", [first, second._replace(offset=first.offset)]),
        ("stored_twice", checker.check_content, "ordered", [first, first._replace(offset=second.offset)]),
        ("call_order", checker.check_order, "ordered", [second, first]),
        ("acknowledgement_order", checker.check_order, "ordered", [other_sender, hot[0]]),
        ("commit_order", checker.check_order, "ordered", [committed, before]),
        ("acknowledgement_order", checker.check_order, "ordered", [after, committed]),
        ("due_time_order", checker.check_order, "timing", [timers[-1], timers[0]]),
        ("skipped", checker.check_order, "ordered", [first, second, third, first, third]),
        ("skipped", checker.check_order, "batched",
         [item._replace(time=first.time) for item in (first, second, third, first, third)]),
        ("call_order", checker.check_order, "rocketmq_ordered", [first, second, first._replace(offset=third.offset)]),
        ("stored_twice", checker.check_content, "ordered", [single_attempt, single_attempt._replace(offset=-1)]),
        ("stored_twice", checker.check_content, "ordered", [retried, retried._replace(offset=-1)]),
        ("late", checker.check_lateness, "timing", [checked_timer._replace(time=late_timer.time)]),
        ("skipped", checker.check_order, "grpc_ordered", [first, second, third, first, third]),
        ("late", checker.check_lateness, "timing", [late_timer]),
        ("late_for_rocketmq", checker.check_lateness, "rocketmq_timing", [late_timer]),
        ("late_for_grpc", checker.check_lateness, "grpc_timing", [late_timer]),
        ("skipped", checker.check_order, "grpc_ordered", [first._replace(status="failed"), second]),
    ]:
        yield rule, check, "deliveries", dict.fromkeys(checker.SUBSCRIPTIONS, []) | {group: deliveries}

    for rule, fields in [("bulk_unclassified_outcome", ("INCOMPLETE", 0, False)), ("bulk_lost", ("UNKNOWN", 1, False)),
                         ("bulk_lost", ("ACKNOWLEDGED", 0, False)), ("bulk_reordered", ("ACKNOWLEDGED", 2, True)),
                         ("bulk_delivered_refused", ("REFUSED", 2, False))]:
        yield rule, checker.check_bulk_load, "bulk_counts", [checker.BulkCount("bulk", *fields, 1)]


def main():
    gc.disable()
    history = checker.History(Path(sys.argv[1]))
    detected, missed = [], []
    for expected_rule, check, attribute, entries in generate_mutations(history):
        mutated = copy.copy(history)
        setattr(mutated, attribute, getattr(history, attribute) | entries if isinstance(entries, dict) else entries)
        is_detected = any(rule == expected_rule for rule, _ in check(mutated))
        (detected if is_detected else missed).append(expected_rule)
    print(f"mutations detected: {len(detected)}, missed: {missed}")
    sys.exit(1 if missed else 0)


if __name__ == "__main__":
    main()
