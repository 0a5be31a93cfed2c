# A client with metadata from before the first spare sends to the wrong group

- **Found by:** an independent model that tested the core.
- **Symptom:** A removed node served its old metadata. Clients sent group 1's messages to a node that had since moved to group 0, which stored 40 to 60 of 3,840 in another topic.
- **Cause:** A connection opened with `IDENTIFY_GROUP` only if the sender's metadata implied format version 4, so outdated metadata disabled the check for outdated metadata.
- **Test:** `ReplacedNodeTest#connectionNamesItsGroupAlthoughTheMetadataListsNoSpare`.
- **Fix:** Clients and nodes identify the group on every connection. The default `spare-reuse=same-group` protects older clients, because no address then changes its group.
- **Wrong guess:** That 0.3.0 ignores an unknown one-way frame. Its decoder answers with an error without a request id, at which a client closed the connection. The client now ignores one such error (`ReplacedNodeTest#connectionSurvivesANodeThatDoesNotKnowIdentification`).
- **Rejected:** Refusing unidentified connections on a node that has changed its group. A 0.4.0 client with current metadata sends no identification once the last spare is removed, and neither do the operator's commands. A send names no metadata version that the node could compare.
- **Remaining:** Clients up to 0.4.0 are exposed at an address that has changed its group: with `spare-reuse=any-group`, through a change under release 0.4.0, or if a node that is no founder left its group before format version 5 began to record that. A founder's first group follows from the plan (`SpareReuseScenarioTest`).
- **Cost:** One small frame per connection.
