package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.SplitAnnouncements;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays the splits of topics with Remoting consumers until their routes have the new queues, for
 * one term of leadership. A new leader restarts the delay of each announcement in the metadata.
 */
final class SplitAnnouncer {
  /** An announcement is withdrawn if its split has not followed this long after the delay. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** The retryable failure of a change whose announcements are younger than the delay. */
  static final class SplitDelayedException extends PomeloException {
    private static final long serialVersionUID = 1;

    private final List<String> topics;

    private SplitDelayedException(List<String> topics) {
      super(
          ErrorCode.OVERLOADED,
          "the split waits for split-delay, in which the Remoting consumers of topic '%s' query their routes"
              .formatted(topics.getFirst()));
      this.topics = topics;
    }
  }

  private record Announcement(int topicId, AnnouncedQueues queues, long startNanos) {}

  private final MetadataCatalog catalog;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Clock clock;
  private final Map<String, Announcement> announcementsByTopic = new TreeMap<>();
  private boolean hasLoadedAnnouncements;

  SplitAnnouncer(MetadataCatalog catalog, ReplicatedLog log, Proposer proposer, Clock clock) {
    this.log = log;
    this.catalog = catalog;
    this.proposer = proposer;
    this.clock = clock;
  }

  /**
   * Announces the queues that {@code next} adds to the topics with {@code remotingTopicIds}, and
   * returns null if the change may be proposed now.
   */
  @Nullable SplitDelayedException announceQueues(
      ClusterMetadata next, Set<Integer> remotingTopicIds) {
    ClusterMetadata metadata = catalog.getMetadata();
    if (remotingTopicIds.isEmpty()
        || getDelayNanos() == 0
        || log.getFormatVersion() < FormatVersion.V5) {
      return null;
    }
    loadAnnouncements();
    List<TopicMetadata> splitTopics =
        next.listTopics().stream()
            .filter(topic -> remotingTopicIds.contains(topic.topicId()) && isSplit(metadata, topic))
            .toList();
    boolean hasChanged = false;
    for (TopicMetadata topic : splitTopics) {
      AnnouncedQueues queues = AnnouncedQueues.countNumbers(topic);
      Announcement previous = findAnnouncement(topic.name());
      if (previous == null || !previous.queues().containsAll(queues)) {
        addAnnouncement(topic, previous == null ? queues : queues.mergeWith(previous.queues()));
        hasChanged = true;
      }
    }
    if (hasChanged) {
      proposeAnnouncements();
    }
    return findDelay(splitTopics.stream().map(TopicMetadata::name).toList());
  }

  /** Returns null unless the announcement of one of {@code topics} is younger than the delay. */
  @Nullable SplitDelayedException findDelay(List<String> topics) {
    List<String> delayedTopics = topics.stream().filter(this::isDelayed).toList();
    return delayedTopics.isEmpty() ? null : new SplitDelayedException(delayedTopics);
  }

  boolean hasElapsed(SplitDelayedException delay) {
    return findDelay(delay.topics) == null;
  }

  /** Withdraws the announcements whose split has happened, or is no longer requested. */
  void withdrawAnnouncements() {
    loadAnnouncements();
    if (announcementsByTopic.keySet().removeIf(this::isObsolete)) {
      proposeAnnouncements();
    }
  }

  private boolean isDelayed(String topic) {
    Announcement announcement = findAnnouncement(topic);
    return announcement != null && getAgeNanos(announcement) < getDelayNanos();
  }

  private boolean isObsolete(String topic) {
    Announcement announcement = findAnnouncement(topic);
    return announcement == null
        || getAgeNanos(announcement) > getDelayNanos() + EXPIRY_NANOS
        || AnnouncedQueues.countNumbers(catalog.getMetadata().getTopic(topic))
            .containsAll(announcement.queues());
  }

  /** The conversion of sealed queues gives no open queue's keys to another. */
  private static boolean isSplit(ClusterMetadata metadata, TopicMetadata next) {
    TopicMetadata current = metadata.findTopic(next.name());
    return current != null && next.getQueueCount() > current.getQueueCount();
  }

  /** Returns null also if the announced topic has been deleted. */
  private @Nullable Announcement findAnnouncement(String name) {
    Announcement announcement = announcementsByTopic.get(name);
    TopicMetadata topic = catalog.getMetadata().findTopic(name);
    return announcement != null && topic != null && topic.topicId() == announcement.topicId()
        ? announcement
        : null;
  }

  /** It is deferred until the first use, which follows a restored controller's recovery. */
  private void loadAnnouncements() {
    if (hasLoadedAnnouncements) {
      return;
    }
    hasLoadedAnnouncements = true;
    ClusterMetadata metadata = catalog.getMetadata();
    for (String name : metadata.getAttributes().valuesByTopic().keySet()) {
      AnnouncedQueues queues = AnnouncedQueues.readAnnouncement(metadata, name);
      if (!queues.countsByHomeId().isEmpty()) {
        addAnnouncement(metadata.getTopic(name), queues);
      }
    }
  }

  private void addAnnouncement(TopicMetadata topic, AnnouncedQueues queues) {
    announcementsByTopic.put(
        topic.name(), new Announcement(topic.topicId(), queues, clock.getMonotonicNanos()));
  }

  private void proposeAnnouncements() {
    proposer.proposeCommand(
        SplitAnnouncements.COMMAND_TYPE,
        new SplitAnnouncements(
            announcementsByTopic.entrySet().stream()
                .map(
                    entry ->
                        new SplitAnnouncements.Entry(
                            entry.getKey(), entry.getValue().queues().formatValue()))
                .toList()));
  }

  private long getAgeNanos(Announcement announcement) {
    return clock.getMonotonicNanos() - announcement.startNanos();
  }

  private long getDelayNanos() {
    return AnnouncedQueues.getSplitDelay(catalog.getMetadata()).toNanos();
  }
}
