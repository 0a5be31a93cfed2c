# flash-sale for the overload cases, which set the rate. The generator and its clients hold every
# send until its timeout, so that timeout bounds how long an overload outlasts its cause.
extends: flash-sale
warm-up: 22s
producers: {clients: 50, callers: 10000, send-timeout: 2s}
