# Every message has the same key, so one queue and one handler call at a time carry all of them.
extends: plain
flows: [{mode: pipelined, sku-keys: {count: 1}, steps: [{type: event}]}]
