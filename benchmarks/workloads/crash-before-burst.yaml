# All nodes get SIGKILL 30 s before 3 million of 60 million timers fall due, and restart at once.
extends: timer-burst
faults:
  gap: 45s
  rounds: 1
  steps: [{kind: kill, target: all}]
