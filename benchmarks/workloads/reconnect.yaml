# 10,000 clients, each with a transaction every 10 s, are killed and all reconnect 5 s later.
# They are in two shards, because one process may have only 20,000 descriptors.
rate: 1000
warm-up: 30s
duration: 40s
topics: [{name: orders, queues: 64, retention: 10s}]
body: {size: 256B}
flows: [{steps: [{type: transaction}]}]
consumer-groups: [{name: stock}]
producer-restart: {clients: 5000, at: 10s, duration: 5s}
thresholds: {send-ack-p99: 40ms, send-ack-p999: 200ms, delivery-p99: 100ms}
