# crash-at-peak on disks that allow 3,000 operations a second.
extends: flash-sale
faults:
  gap: 35s
  rounds: 1
  disk-iops: 3000
  steps: [{kind: kill, target: all}]
