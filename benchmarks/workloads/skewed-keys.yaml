# For benchmarks/growth rebalance. The busiest key has 15% of the messages.
extends: plain
rate: 20000
duration: 2m
flows: [{mode: pipelined, sku-keys: {count: 10000, skew: 1.1}, steps: [{type: event}]}]
