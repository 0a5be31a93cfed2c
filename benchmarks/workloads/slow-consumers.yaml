# flash-sale beside a consumer group that is too slow for it, and one that stops. The limits apply
# only to groups without an offline period, so the slow one has a short one too. Its lag stays
# below 5 s, since the checker would report its own timers as late.
extends: flash-sale
rate: 50000
warm-up: 22s
duration: 20s
consumer-groups:
  - {name: stock, members: 4, order-handler-time: 2ms}
  - {name: payment, members: 4}
  - {name: shipping, members: 4}
  - {name: analytics, members: 4}
  - {name: slow, members: 1, order-handler-time: 27ms, offline: [{at: 0s, duration: 1ms}]}
  - {name: stopped, members: 4, offline: [{at: 0s, duration: 20s}]}
