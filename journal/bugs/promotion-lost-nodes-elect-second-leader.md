# Two lost nodes elected a second leader after a promotion

- **Found by:** a model that compared the documents with the promises.
- **Symptom:** Both lost nodes were replaced on other addresses. They then started on their old data and elected a leader of their own, although they reached the survivor. Health reported nothing.
- **Cause:** A node answers on a connection of its own, to the address in its topology. The survivor's answers, which would have been witnesses of the promotion, went to the replacements.
  A plan only travelled from the connecting node to the accepting one. With several broker groups, the next group was a witness already.
- **Fix:** A node whose topology is of a later restore generation returns its plan on the connection. The lost nodes then send to the replacements, and no longer to each other.
  That precedes their first election, for which they wait a second. The leader reports their campaigns as `log_diverged`, and replicas that know a leader ignore them:
  a pre-vote with the leader's node id counted as that leader's resignation.
- **Tests:** `SupersededNodesTest`, `PeerNetworkTest`, `PromotionTest#campaignOfASupersededNodeDoesNotDeposeItsReplacement`.
- **Rejected:** Asking the group's own nodes as witnesses. It would add requests to every start, and miss a node that was only paused.
- **Limit:** Two lost nodes that reach no node and no client with knowledge of the promotion still elect a leader. They are in the state of a majority whose third node is down, which must serve.
  So do two of release 0.4.0, which take no plan in reply. If they were only paused, they serve until the plan arrives. Only clients with the old addresses reach them.
- **Cost:** One byte in `HELLO`.
