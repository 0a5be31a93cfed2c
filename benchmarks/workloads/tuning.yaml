# flash-sale for short comparisons. Its timers have a delay of 5 s instead of 20 s, so they fire
# after a shorter warm-up, and a quarter as many are pending. Targets are measured with flash-sale.
extends: flash-sale
warm-up: 12s
duration: 10s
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

