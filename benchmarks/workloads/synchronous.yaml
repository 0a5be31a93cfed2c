# Blocking sends. With equal --clients and --callers, each connection has one caller.
extends: plain
rate: 1000
producers: {clients: 1, callers: 1}
flows: [{steps: [{type: event}]}]
