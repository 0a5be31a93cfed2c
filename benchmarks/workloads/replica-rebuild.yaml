# A follower restarts with an empty disk, under twice the usual latency limits.
extends: flash-sale
faults:
  gap: 10s
  rounds: 1
  steps: [{kind: wipe-disk, target: follower, duration: 5s}]
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms}
