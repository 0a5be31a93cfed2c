# The flash sale's mix at a low rate, for hundreds of small groups that share machines.
extends: flash-sale
rate: 30
duration: 1m
topics: [{name: events, count: 10, queues: 100, skew: 1.0, retention: 10s}]
body: {size: 256B, sigma: 0.75}
producers: {clients: 1, callers: 100}
consumer-groups: [{name: stock, order-handler-time: 2ms}, {name: payment}]
