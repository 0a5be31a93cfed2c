# The value of `faults` in a workload that does not set it.
gap: 2s
order: shuffled
steps:
  - {kind: kill, target: leader, duration: 1s, max-duration: 4s}
  - {kind: kill, target: follower, duration: 1s, max-duration: 4s}
  - {kind: kill, target: majority, duration: 1s, max-duration: 12s}
  - {kind: kill, target: all, duration: 0s, max-duration: 3s}
  - {kind: stop, target: leader, duration: 1s}
  - {kind: pause, target: leader, duration: 2s, max-duration: 6s}
  - {kind: pause, target: follower, duration: 1s, max-duration: 5s}
  - {kind: isolate, target: leader, duration: 2s, max-duration: 6s}
  - {kind: partition, target: leader, duration: 2s, max-duration: 5s}
  - {kind: partition, target: follower, duration: 2s, max-duration: 5s}
  - {kind: partition, target: all, duration: 1s, max-duration: 12s}
  - {kind: block-inbound, target: leader, duration: 2s, max-duration: 5s}
  - {kind: block-outbound, target: leader, duration: 2s, max-duration: 5s}
  - {kind: block-link, target: leader, duration: 2s, max-duration: 4s}
  - {kind: block-clients, target: leader, duration: 3s, max-duration: 8s}
  - {kind: limit-iops, target: leader, duration: 2s, max-duration: 5s}
  - {kind: limit-bandwidth, target: leader, duration: 2s, max-duration: 5s}
  - {kind: reset-connections, target: all}
  - {kind: wipe-disk, target: leader, duration: 1s}
  - {kind: restore-disk, target: follower, duration: 1s}
  - {kind: restart-producers, duration: 1s, max-duration: 4s}
  - {kind: crash-consumer, duration: 1s, max-duration: 6s}
  - {kind: pause-consumer, duration: 5s, max-duration: 7s} # The lease is 4 s.
  - {kind: join-consumer, duration: 2s, max-duration: 4s}
  - {kind: kill, target: leader, with: restart-producers, duration: 1s, max-duration: 3s}
  - {kind: pause, target: leader, with: join-consumer, duration: 2s, max-duration: 4s}
  - {kind: partition, target: leader, with: pause-consumer, duration: 5s, max-duration: 8s}
