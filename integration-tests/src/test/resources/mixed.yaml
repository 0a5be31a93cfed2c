# Every kind of message at a rate that two cores sustain. Tests stop the run themselves.
rate: 1500
warm-up: 0s
duration: 4m
topics: [{name: orders, count: 10, queues: 20, skew: 1.0}, {name: timeouts, queues: 4}]
body: {size: 1KiB, sigma: 0.75}
producers: {clients: 3, callers: 300}
transactions: {commit: 80, rollback: 10, unreported: 10}
flows:
  - steps:
      - {type: transaction, delay: 1s, delay-topics: timeouts}
      - {type: event, gap: 10ms, count: 3}
  - steps: [{type: delayed, delay: 500ms}, {type: cancel}]
  - {sku-keys: {count: 50, skew: 1.1}, steps: [{type: event}]}
  - {mode: pipelined, sku-keys: {count: 50}, steps: [{type: event, count: 4}]}
consumer-groups:
  - {name: stock, members: 2, order-handler-time: 1ms}
  - {name: payment}
