# 60 million pending timers, of which 3 million fall due in one second, beside the flash sale.
# Counts are per broker group; --timers scales them. A node needs a disk budget of 20 GiB.
extends: flash-sale
duration: 50s

timers:
  count: 60000000
  preload-time: 2m
  size: 128B
  queues: 100
  clients: 8
  members: 4
  due: {at: 30m, spread: 30m}
  burst: {count: 3000000, at: 30s, spread: 1s}

evict-page-cache-before: 1m

# Twice the usual latency limits.
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms, burst-lateness: 5s}
