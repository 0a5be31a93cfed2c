# A consumer kept its offsets for a topic that was created again

- **Found by:** An independent model that tested the Remoting connector.
- **Symptom:** The new topic's first messages never arrived.
- **Cause:** Clients name a queue by topic name and number, and the new queue repeated the old one's offsets.
- **Fix:** The offsets that Remoting clients see never repeat under one name. When a topic loses its last queue in a broker group, `OffsetEpochTable` gives its
  name a base above every removed queue's end. The adapter adds it to all offsets, so an old one lies below the queue's start, where pulls already continue
  at the first message. A clustering push consumer returns to its group's offset. Native offsets and the stored indexes are unchanged.
- **Tests:** `StoredOffsetTest`, with a restarted broadcast consumer, a pull consumer and a lite-pull seek, and
  `OffsetSequenceTest#restartedBroadcastConsumerDoesNotUseTheOffsetOfADeletedTopic`. All failed without the fix.
- **Elsewhere:** A topic that returns to a broker group takes the same path, and so does a [restore](remoting-broadcast-skips-after-restore.md).
  The migration took only an end of 0 for a new topic, and now allows for the base (`MigrationScenarioTest#movesOffsetsToATopicThatWasCreatedAgain`).
- **Earlier attempts:** `ClientPositions` notices a replaced queue on one connection, and a reconnected broadcast consumer is asked when it last finished a
  message. Neither recognizes a restarted consumer; both remain for lower format versions. Refusing a lite-pull commit that follows no start
  [rewound other consumers](remoting-pull-consumer-commit-rewinds-to-zero.md), and was removed.
- **Cost:** Format version 3. In such a topic, Remoting and native offsets differ by a multiple of 10,000,000, and each delivered message is copied once more.
  A node asks the leader for each topic's base once. `DefaultLitePullConsumerImpl.seek` refuses an offset below the queue's minimum, so pull consumers
  get a minimum without the base, and their `maxOffset - minOffset` is not the message count.
- **Further cases, fixed:** A group gave a name no base if it was added after the deletion, had skipped the versions with the topic, had seen the deletion below format version 3,
  or had since seen 1,024 others. From format version 4, a new topic gets a base from the clock unless the metadata proves its name to be new: it has all tombstones, and none with
  that name (`RecreatedTopicTest`). The metadata keeps 128 tombstones, so all later topics have bases. A filter of deleted names in the controller would postpone that, but needs a field in each topic.
- **Limit, by reading:** Bases follow each group's clock. If a name returns in another group whose clock is behind by more than the old topic's lifetime, its offsets can repeat.
