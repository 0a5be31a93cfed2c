# No decision is reported and no check is answered for 25 s, so that the returning producers find
# a million open transactions.
extends: check-back-storm
warm-up: 15s
duration: 50s
transactions: {unreported: 100}
producer-restart: {clients: 25, at: 10s, duration: 5s, check-stall: 25s}
thresholds: {scope: events, resolution-time: 30s}
