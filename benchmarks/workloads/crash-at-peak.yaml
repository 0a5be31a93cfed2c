# All nodes get SIGKILL while timers are firing, and restart at once. The load continues until every
# timer that precedes the crash is due.
extends: flash-sale
faults:
  gap: 35s
  rounds: 1
  steps: [{kind: kill, target: all}]
