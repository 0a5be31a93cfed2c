# The leader's disk is limited to 100 operations a second, or to 5 MiB/s, for 10 s each.
extends: flash-sale
faults:
  gap: 10s
  order: listed
  rounds: 1
  steps:
    - {kind: limit-iops, target: leader, duration: 10s}
    - {kind: limit-bandwidth, target: leader, duration: 10s}
