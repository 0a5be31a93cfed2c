# The leader is cut off from its peers and clients for 5 s. All traffic passes through relays.
extends: flash-sale
faults:
  gap: 10s
  rounds: 3
  steps: [{kind: isolate, target: leader, duration: 5s}]
