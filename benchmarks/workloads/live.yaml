# The live traffic beside reconnect.yaml, under twice the usual latency limits.
extends: flash-sale
duration: 40s
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms}
