# `remove-group` failed asynchronous sends, and dropped one-way sends

- **Found by:** an independent model that tested Remoting clients. 144 of 493 asynchronous sends failed, and 286 of 986 one-way sends were lost.
- **Cause:** a group without an open queue refused the send. A client repeats only synchronous sends without a selector at another broker.
- **Fix:** `LocalTopic` maps the queue number to an open queue of another group, equally on all nodes. That covers a rebalance too. Before it refuses
  an unknown number, the node loads the latest metadata.
- **Test:** `LocalTopicTest`. In the reproducer, no send then failed, and 1,228 of 1,228 one-way messages arrived.
- **Cost:** none known.
