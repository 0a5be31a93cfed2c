# Only its peers can reach the leader, for 15 s. All traffic passes through the generator's relays.
extends: flash-sale
faults:
  gap: 10s
  rounds: 2
  steps: [{kind: block-clients, target: leader, duration: 15s}]
