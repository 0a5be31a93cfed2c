# One of five voters can vote twice in a term after a restore

- **Found by:** a model that compared the documents with the promises.
- **Symptom:** The node granted a vote, was restored from an older copy, caught up with the previous term's leader, and granted that term's vote to a second candidate.
- **Cause:** A majority without the node confirms the leader. With five voters, that can omit a candidate of the next term.
- **Test:** `ForgottenStateTest#restoredOneOfFiveVotersVotesOnceInATermThatItsLeaderHasNotSeen`.
- **Fix:** With more than four voters, the node records a vote for itself in the next term before it votes again. No candidate can be further ahead, because its pre-votes would have come from one of the confirming voters.
- **Rejected:** Abstaining without raising the term needs a new stored field. A confirmation by all voters waits for a lost one.
- **Cost:** One election after each restore of a node in a group of five.
