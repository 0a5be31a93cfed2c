# The leader gets SIGKILL, and restarts 5 s later.
extends: flash-sale
faults:
  gap: 10s
  rounds: 3
  steps: [{kind: kill, target: leader, duration: 5s}]
