# One client with 400 sends/s beside an overload. Its acknowledgements must not wait for the others.
extends: plain
rate: 400
topics: [{name: light, queues: 8, retention: 10s}]
producers: {clients: 1}
consumer-groups: [{name: light}]
thresholds: {send-ack-p99: 100ms, send-ack-p999: 1s, delivery-p99: 1s}
