# The mix of flash-sale with real 30-minute timers, of which 90% are cancelled when their order is
# paid. Timers fire from minute 30 on, and all nodes crash a minute later.
extends: flash-sale
duration: 33m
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
  gap: 31m
  rounds: 1
  final-period: 2m
  steps: [{kind: kill, target: all}]
