package io.pomelo.client.producer;

import io.pomelo.client.Message;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The sends that wait for metadata: those with a topic that is not cached and, to keep call order,
 * those that share a topic with an earlier waiting send.
 */
final class UnroutedQueue extends SendQueue {
  private final Set<String> topics = new HashSet<>();
  private List<PendingSend> sends = new ArrayList<>();

  UnroutedQueue(Condition stateChanged) {
    super(stateChanged);
  }

  /** Returns the first topic of {@code send} that {@code metadata} lacks, or null. */
  static @Nullable String findMissingTopic(PendingSend send, ClusterMetadata metadata) {
    List<Message> messages = send.getMessages();
    for (int i = 0; i < messages.size(); i++) {
      if (metadata.findTopic(messages.get(i).getTopic()) == null) {
        return messages.get(i).getTopic();
      }
    }
    return null;
  }

  /** During {@link #removeSends}, this considers only the earlier sends that were kept. */
  boolean sharesTopicWith(PendingSend send) {
    return !topics.isEmpty()
        && send.getMessages().stream().anyMatch(message -> topics.contains(message.getTopic()));
  }

  Set<String> copyTopics() {
    return Set.copyOf(topics);
  }

  void addSend(PendingSend send) {
    for (Message message : send.getMessages()) {
      if (!topics.contains(message.getTopic())) {
        TopicNames.checkName(message.getTopic());
      }
    }
    reserveBytes(send.getBufferBytes());
    keepSend(send);
  }

  @Override
  void collectSends(List<PendingSend> target) {
    target.addAll(sends);
  }

  @Override
  void removeSends(Predicate<PendingSend> filter) {
    List<PendingSend> candidates = sends;
    sends = new ArrayList<>();
    topics.clear();
    for (PendingSend send : candidates) {
      if (filter.test(send)) {
        releaseBytes(send.getBufferBytes());
      } else {
        keepSend(send);
      }
    }
  }

  private void keepSend(PendingSend send) {
    sends.add(send);
    send.getMessages().forEach(message -> topics.add(message.getTopic()));
  }
}
