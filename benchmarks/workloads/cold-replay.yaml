# A fifth consumer group replays a minute of traffic from disk, under twice the usual latency
# limits for the other four.
extends: flash-sale
duration: 90s
consumer-groups:
  - {name: stock, members: 4, order-handler-time: 2ms}
  - {name: payment, members: 4}
  - {name: shipping, members: 4}
  - {name: analytics, members: 4}
  - {name: archive, members: 4, offline: [{at: 0s, duration: 1m}]}
evict-page-cache-before: 3s
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms}
