# 30,000 subscribed queues, of which each gets a message every five minutes on average.
extends: flash-sale
rate: 100
duration: 30s
