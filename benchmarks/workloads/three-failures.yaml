# The flash sale with a producer fleet restart and a timer burst at the same instant. On 24 groups
# it has 700,800 messages/s, 42,000 transactions/s, and 60 million pending timers of which 3 million
# fall due in one second. Clients and members are per shard.
extends: flash-sale
duration: 2m

body: {size: 256B, sigma: 0.75}

producers: {clients: 40, callers: 10000}
producer-restart: {clients: 10, at: 30s, duration: 30s}

timers:
  count: 2500000
  preload-time: 1m
  size: 128B
  queues: 100
  clients: 2
  members: 2
  due: {at: 30m, spread: 30m}
  burst: {count: 125000, at: 1m, spread: 1s}

evict-page-cache-before: 1m

# Twice the usual latency limits.
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms}
