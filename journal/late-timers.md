# Late timers without a fault

Two runs broke P4 with no injected fault: one in [timer-restart.md](timer-restart.md) with delivery 4 to 8 s behind, and one of the load
sweep in [admission.md](admission.md). Neither recurred by itself.

## A follower's network

A link that is slightly too slow fills only the busiest connections. The rule that most streams must be blocked then attributes their
lag to the consumers. A follower now closes such a stream, whichever end is the limit.

## Segment deletion

Twenty seconds after the log last entered a segment, a replica deleted its spare segments without the rate limit. It now keeps the limit.
