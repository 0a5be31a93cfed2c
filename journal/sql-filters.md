# SQL filters

## Problem

Filters were evaluated by Apache Artemis' JMS selectors, with `CONTAINS` rewritten to `LIKE`. Three faults followed from that:

- A property was converted to the type of the literal, so `amount > 100` skipped `2147483648` and `150.5`, and acknowledged them.
- A failed conversion counted as false, so `a <> 5` and `NOT (a > 4)` selected `abc`. RocketMQ selects neither.
- Each `CONTAINS` was a regular expression over the whole property. 100 terms on 1,000 characters stalled a node's other RocketMQ clients.

## One syntax, two meanings

The first guess was that one numeric rule could serve both kinds of client. Running RocketMQ 5.5.1's filter library on 62 expressions
and 17 values showed otherwise: it also skips `150.5` for `amount > 100`, because the conversion throws and that ends the whole
evaluation. So `a <> 5` on `5.5` must be true for a native consumer, and false for an application that moved from RocketMQ.

| Option | Outcome |
|---|---|
| Rewrite the text further for Artemis | It cannot make a failed conversion unknown, or share a scan between terms |
| RocketMQ's library for its clients | Exact, but the node would ship RocketMQ artifacts, terms still share nothing, and native filters need another evaluator anyway |
| A recursive-descent parser with two dialects | Chosen. The client loses a dependency |

`SqlFilterParityTest` compares the RocketMQ dialect with that library on 75,000 pairs of a random filter and a message. Two of its
behaviors are deliberately not copied, because they hide mistakes: `NOT a = 5` binds as `(NOT a) = 5`, which is never true, and text
after a complete condition is ignored (`a + 1 = 6` is read as `a`).

## Cost

`String.contains` for each term is quadratic at worst, and multiplies by the term count. A limit on terms would refuse filters that
work today. All `CONTAINS` terms of a property now share one Aho-Corasick automaton in three arrays, since a node caches many compiled
filters. A number is parsed once for each property and type, and only up to 400 characters, because `BigDecimal` parses in quadratic time.
