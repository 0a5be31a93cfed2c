# A topic that an adoption or a rejoin created lacked its attributes

- **Found by:** two independent models that read the code of recovery.
- **Symptom:** the topic had no namespace. A gRPC consumer group, whose settings are attributes of its retry topic, was no longer FIFO.
- **Cause:** the group's description had only the topics' settings.
- **Fix:** `GroupContents` has the attributes, and `AdoptedTopics` copies all but those about the old layout.
- **Test:** `GroupAdoptionTest.groupThatWasDownDuringThePromotionDeliversWhatItOwes`. A rejoin uses the same code.
- **Remains, by reading:** a topic that the cluster already has keeps its own attributes, also if the command was interrupted just after it had created that topic.
