# For `bench chaos`: the order pipeline while queues are doubled and groups are added and removed.
# The cancellation delay is short, so that timers fire during the moves.
rate: 5000

topics:
  - {name: orders}
  - {name: order-timeouts}

body: {size: 1KiB, sigma: 0.75}

producers: {clients: 6}

transactions: {commit: 95, rollback: 2, unreported: 3}

flows:
  - steps:
      - {type: transaction, delay: 8s, delay-topics: order-timeouts}
      - {type: event, gap: 200ms, count: 5}

consumer-groups:
  - {name: stock, members: 2, order-handler-time: 2ms, failure-rate: 0.001}
  - {name: payment, members: 2}

faults:
  order: listed
  steps:
    - {growth: add-group, kind: join-consumer, duration: 2s}
    - {growth: double-queues, kind: pause-consumer, duration: 5s, max-duration: 7s}
    - {growth: add-group, kind: kill, target: leader, with: restart-producers, duration: 2s}
    - {growth: remove-group, kind: crash-consumer, duration: 1s, max-duration: 6s}
    - {growth: double-queues, kind: kill, target: all, duration: 1s}
    - {growth: add-group, kind: kill, target: all, duration: 1s}
    - {growth: remove-group, kind: isolate, target: leader, duration: 2s, max-duration: 5s}
    - {growth: remove-group, kind: kill, target: majority, duration: 2s, max-duration: 6s}
