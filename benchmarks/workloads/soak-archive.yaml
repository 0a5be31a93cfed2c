# soak.yaml with a history that exceeds the disks, for a cluster with an object store.
extends: flash-sale
duration: 35m
topics: [{name: events, count: 300, queues: 100, skew: 1.0, retention: 8m}]
body: {size: 512B, sigma: 0.75}
flows:
  - share: 82.4
    steps:
      - {type: transaction}
      - {type: delayed, gap: 200ms, delay: 30m}
      - {type: event, gap: 200ms, count: 12}
  - {share: 17.6, sku-keys: {count: 10000, skew: 1.1}, steps: [{type: event}]}
