"""Prints the result of a finished run. Usage: report.py RUN_DIRECTORY"""
import sys
from collections import Counter, defaultdict
from pathlib import Path

import checker
from known_issues import find_known_issue

# Log statements that show which features a run has reached.
LOG_MARKERS = {"replacements": "Replacing node", "snapshots": "needs a snapshot", "shard handovers": "Handed shard", "seal merges": " sealed queues of topic",
               "errors": " ERROR "}


def print_tables(history, tables):
    labels = dict.fromkeys(["no fault"] + [history.get_fault_label(time) for time in history.fault_times])
    width = max(map(len, labels))
    for title, rows in sorted(tables.items(), reverse=True):
        columns = sorted({column for row in rows.values() for column in row})
        print(f"== {title}\n{'':{width}}", *columns)
        for label in labels:
            if label in rows:
                print(f"{label:{width}}", *(f"{rows[label][column]:>{len(column)}}" for column in columns))


def print_report(directory):
    """Returns the exit code."""
    history = checker.History(directory)
    result = checker.Checker(history)
    print("faults:", "; ".join(f"{fault['time']:.0f} s {fault['action']} {','.join(fault['targets'])}" for fault in history.faults))
    logs = "".join(path.read_text() for pattern in ("node*", "west*") for path in Path(directory).glob(pattern + "/output.log"))
    coverage = Counter()
    for event in history.events:
        coverage |= Counter(event.get("values", {}))
    print("coverage:", {name: logs.count(marker) for name, marker in LOG_MARKERS.items()} | coverage)
    print_tables(history, result.tables)
    descriptions, totals = defaultdict(list), Counter()
    for violation in dict.fromkeys(result.violations):
        issue = find_known_issue(history, violation)
        totals["known" if issue else "new"] += 1
        columns = ("known", issue, violation.rule) if issue else ("NEW", violation.rule, violation.subject, history.get_fault_label(violation.time))
        descriptions[columns].append(violation.description)
    print("== violations")
    for columns, examples in sorted(descriptions.items(), reverse=True):
        print(*columns, len(examples), examples[0][:400], sep=" | ")
    print(f"result: {len(history.messages)} sends, {sum(map(len, history.deliveries.values()))} deliveries, "
          f"{totals['new']} new violations, {totals['known']} of known issues")
    return 1 if totals["new"] else 0


if __name__ == "__main__":
    sys.exit(print_report(sys.argv[1]))
