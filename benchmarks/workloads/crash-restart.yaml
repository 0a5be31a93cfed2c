# All nodes get SIGKILL, and restart at once.
extends: flash-sale
faults:
  gap: 10s
  rounds: 3
  steps: [{kind: kill, target: all}]
