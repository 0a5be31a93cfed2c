# A `dead-letter add` that meets a failed freeze never ends

- **Found by:** An independent model that tested growth.
- **Reported as:** `growth-dead-letter-add-hangs-after-failed-freeze`.
- **Symptom:** After a freeze had ended without a handover, and the move was cancelled, the operation waited for "the end of a move" forever. Resets of its consumer group waited behind it.
- **Cause:** After `QUEUE_SEALED`, an operation waited for another layout of the topic. Neither a thaw nor a cancellation creates one.
- **Fix:** The wait also ends after 1 s, for appends, steps and reads. It follows only a definite refusal, so the repetition stores no second copy.
  A new layout version at each thaw was rejected, because a thaw must not need the controller.
- **Test:** `OperationTest#additionRepeatsAnAppendThatAFreezeHasRefused` and `#resetRepeatsARefusedStepUnderANewIdWithoutALayoutChange`.
