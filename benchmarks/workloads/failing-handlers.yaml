# One handler call in a hundred throws, and blocks its order until the retry.
extends: plain
flows: [{mode: pipelined, steps: [{type: event, gap: 10ms, count: 5}]}]
consumer-groups: [{name: reader, members: 4, failure-rate: 0.01}]
