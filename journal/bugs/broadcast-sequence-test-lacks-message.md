# `BroadcastSequenceTest` sometimes lacked a message, or timed out

- **Found by:** CI.
- **Symptom:** "messages of queue 1" failed by chance. With a second fill after the split, that fill timed out.
- **Cause:** The test was wrong. Queue 1 had one message with a random key, which the split can give to its child. The second fill's observer pulled like a broadcast push consumer, so the parent [deferred](../remoting-growth.md#splits) it until it would start the children.
- **Fix:** Queue 1 is filled again after the split, and the observer pulls with an expression, as a pull consumer does.
- **Is the product at fault?** The test now also requires that the four queues hold exactly the sent messages, so a lost one fails with its own assertion. That held in all nine runs. Eight of them omitted the second fill, and the original failure did not recur, so its cause rests on the test's logic.
