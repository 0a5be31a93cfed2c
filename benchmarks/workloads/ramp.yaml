# The rate rises sevenfold in 5 s, under twice the usual latency limits. --rate is the initial one.
extends: flash-sale
rate: 20000
rate-profile: [{at: 10s, factor: 1}, {at: 15s, factor: 7}]
duration: 40s
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms}
