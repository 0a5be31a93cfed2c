# For benchmarks/growth add-group: the flash sale beside 2.4 million pending timers in each broker group.
extends: flash-sale
duration: 2m

timers: {count: 2400000, preload-time: 30s, queues: 100, clients: 8, due: {at: 30m, spread: 30m}}

# Twice the usual latency limits.
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms}
