# The order pipeline at a size that runs on two cores, with a short cancellation delay.
rate: 1400
warm-up: 4s
duration: 16s

topics:
  - {name: orders}
  - {name: order-timeouts}

body: {size: 1KiB, sigma: 0.75}

producers: {clients: 3, send-timeout: 20s}

transactions: {commit: 95, rollback: 2, unreported: 3}

flows:
  - steps:
      - {type: transaction, delay: 5s, delay-topics: order-timeouts}
      - {type: event, gap: 200ms, count: 5}

consumer-groups:
  - {name: stock, members: 2, order-handler-time: 2ms}
  - {name: payment, members: 2}
