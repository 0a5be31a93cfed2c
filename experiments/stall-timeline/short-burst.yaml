# The burst of timer-burst among few other timers, in about a minute.
extends: timer-burst
duration: 20s
warm-up: 22s
timers:
  count: 6000000
  preload-time: 12s
  size: 128B
  queues: 100
  clients: 8
  members: 4
  due: {at: 30m, spread: 30m}
  burst: {count: 3000000, at: 11s, spread: 1s}
evict-page-cache-before: 30s
