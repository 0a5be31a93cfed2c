# 40,000 transactions/s beside 29,200 plain sends/s. All transactional producers are killed, and
# return 30 s later. Rates, queue counts and callers are per broker group.
rate: 69200
warm-up: 20s
duration: 1m

topics:
  - {name: events, count: 300, queues: 100, skew: 1.0, retention: 10s}

body: {size: 256B}

producers: {clients: 25, callers: 10000}

transactions: {commit: 95, rollback: 2, unreported: 3}

flows:
  - {share: 40000, steps: [{type: transaction}]}
  - {share: 29200, steps: [{type: event}]}

consumer-groups:
  - {name: stock, members: 4}

producer-restart: {clients: 25, at: 15s, duration: 30s}

thresholds: {scope: events, resolution-time: 5s}
