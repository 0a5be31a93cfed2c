# All nodes get SIGKILL with 60 million pending timers, and restart at once.
extends: flash-sale
faults:
  gap: 10s
  rounds: 1
  steps: [{kind: kill, target: all}]
timers: {count: 60000000, preload-time: 2m, size: 128B, queues: 100, clients: 8}
