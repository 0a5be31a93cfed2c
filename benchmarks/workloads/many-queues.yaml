# Ten times the usual number of queues.
extends: flash-sale
duration: 1m
topics: [{name: events, count: 300, queues: 1000, skew: 1.0, retention: 10s}]
