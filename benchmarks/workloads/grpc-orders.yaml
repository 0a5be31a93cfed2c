# flash-sale's mix with 5 s timers. It has few topics, because a gRPC consumer polls each topic, and on RocketMQ each queue.
rate: 2000
duration: 5m
warm-up: 30s # Longer than the delay, so that timers fire in every measured window.

topics:
  - {name: events, count: 2, queues: 32, skew: 1.0, retention: 10s}

body: {size: 1KiB, sigma: 0.75}

producers: {clients: 12, callers: 2000}

transactions: {commit: 98, rollback: 2, unreported: 0} # RocketMQ's proxy relays no check for a mixed topic.

# Each 100 messages include 1.6 orders of 13 messages and 4.4 orders of 14. That makes 6
# transactional and 6 delayed messages, and 88 events, of which 17.6 (a fifth) have SKU keys.
flows:
  - share: 20.8
    steps:
      - {type: transaction}
      - {type: delayed, gap: 200ms, delay: 5s}
      - {type: event, gap: 200ms, count: 11}
  - share: 61.6
    steps:
      - {type: transaction}
      - {type: delayed, gap: 200ms, delay: 5s}
      - {type: event, gap: 200ms, count: 12}
  - share: 17.6
    sku-keys: {count: 10000, skew: 1.1}
    steps:
      - {type: event}

consumer-groups:
  - {name: stock, members: 4, order-handler-time: 2ms}
  - {name: payment, members: 4}
  - {name: shipping, members: 4}
  - {name: analytics, members: 4}
