# Pipelined keyed sends to one ordered consumer group. --body-size and --queues change the two
# parameters. Rates and queue counts are per broker group.
rate: 100000
duration: 5m
warm-up: 10s

topics:
  - {name: events, queues: 64, retention: 10s}

body: {size: 512B}

producers: {clients: 8, callers: 50000} # A pipelined flow has a caller limit only in a closed loop.

flows:
  - mode: pipelined
    sku-keys: {count: 300000, skew: 0.7} # Enough keys to reach all of 30,000 queues.
    steps:
      - {type: event}

consumer-groups:
  - {name: reader, members: 4}
