# The mix of flash-sale with real 30-minute timers, of which 90% are cancelled when their order is
# paid. Timers fire from minute 30 on, and all nodes crash when the warm-up ends.
extends: flash-sale
flows:
  - share: 74.2
    steps:
      - {type: transaction}
      - {type: delayed, gap: 200ms, delay: 30m}
      - {type: event, gap: 200ms, count: 12}
      - {type: cancel, gap: 5s}
  - share: 8.2
    steps:
      - {type: transaction}
      - {type: delayed, gap: 200ms, delay: 30m}
      - {type: event, gap: 200ms, count: 12}
  - {share: 17.6, sku-keys: {count: 10000, skew: 1.1}, steps: [{type: event}]}
faults:
  gap: 2m
  rounds: 1
  steps: [{kind: kill, target: all}]
