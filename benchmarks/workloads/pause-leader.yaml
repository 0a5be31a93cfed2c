# The leader is held in SIGSTOP for 5 s.
extends: flash-sale
faults:
  gap: 10s
  rounds: 3
  steps: [{kind: pause, target: leader, duration: 5s}]
