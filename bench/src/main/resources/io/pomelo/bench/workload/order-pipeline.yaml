# Orders of seven messages: one transaction with OrderCreated and its delayed cancellation, then
# five events. Rates, queue counts and callers are per broker group.
rate: 29200
duration: 5m
warm-up: 30s # Longer than the delay, so that timers fire in every measured window.

topics:
  - {name: orders, queues: 64, retention: 10s}
  - {name: order-timeouts, queues: 64, retention: 10s}

body: {size: 1KiB, sigma: 0.75}

producers: {clients: 50, callers: 10000}

transactions: {commit: 95, rollback: 2, unreported: 3}

flows:
  - steps:
      - {type: transaction, delay: 20s, delay-topics: order-timeouts}
      - {type: event, gap: 200ms, count: 5}

consumer-groups:
  - {name: stock, members: 4, order-handler-time: 2ms}
  - {name: payment, members: 4}
  - {name: shipping, members: 4}
  - {name: analytics, members: 4}
