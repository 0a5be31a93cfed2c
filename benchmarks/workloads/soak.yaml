# Orders with real 30-minute cancellations. Pending timers increase for 30 minutes, and then stay
# constant. The generator keeps each of them in memory, which limits the rate.
extends: flash-sale
duration: 35m
body: {size: 512B, sigma: 0.75}
flows:
  - share: 82.4
    steps:
      - {type: transaction}
      - {type: delayed, gap: 200ms, delay: 30m}
      - {type: event, gap: 200ms, count: 12}
  - {share: 17.6, sku-keys: {count: 10000, skew: 1.1}, steps: [{type: event}]}
