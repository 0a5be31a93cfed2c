# All nodes get SIGKILL while timers are firing, and restart at once. The load continues until every
# timer that precedes the crash is due.
extends: flash-sale
faults:
  gap: 10s
  rounds: 1
  final-period: 25s
  steps: [{kind: kill, target: all}]
