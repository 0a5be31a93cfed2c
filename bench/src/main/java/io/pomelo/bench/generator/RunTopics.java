package io.pomelo.bench.generator;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.BrokerDriver.TopicSpec;
import io.pomelo.bench.workload.Workload.TopicSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.agrona.collections.IntArrayList;

/**
 * The topics of one run. Their names carry the run's prefix, so runs never see each other's data.
 */
final class RunTopics implements AutoCloseable {
  private final BrokerDriver driver;
  private final Map<String, Integer> queueCountsByName;
  private final int minQueueCount;
  private final List<TopicSpec> topics = new ArrayList<>();
  private final IntArrayList firstIndexBySet = new IntArrayList();
  private final List<ZipfSampler> samplerBySet = new ArrayList<>();
  private final Collection<String> createdNames = new ConcurrentLinkedQueue<>();
  private volatile LongSupplier queueCount =
      () -> topics.stream().mapToLong(TopicSpec::queueCount).sum();

  RunTopics(BrokerDriver driver, RunOptions options, String namePrefix, int groupCount) {
    this.driver = driver;
    for (TopicSet topicSet : options.workload.topicSets()) {
      firstIndexBySet.addInt(topics.size());
      samplerBySet.add(new ZipfSampler(topicSet.topicCount(), topicSet.skew()));
      for (int index = 0; index < topicSet.topicCount(); index++) {
        topics.add(
            new TopicSpec(
                namePrefix + topicSet.name() + "-" + index,
                options.getQueueCount(topicSet, groupCount),
                topicSet.retention()));
      }
    }
    queueCountsByName =
        topics.stream().collect(Collectors.toMap(TopicSpec::name, TopicSpec::queueCount));
    minQueueCount = Collections.min(queueCountsByName.values());
  }

  void createTopics() {
    ParallelTasks.runForEach(
        topics,
        topic -> {
          // A call that fails may still have created the topic.
          createdNames.add(topic.name());
          driver.createTopic(topic);
        });
  }

  /** Returns the index, among all topics, of a random topic of the set. */
  int drawTopicIndex(int topicSetIndex, RandomGenerator random) {
    return firstIndexBySet.getInt(topicSetIndex)
        + samplerBySet.get(topicSetIndex).drawIndex(random);
  }

  /** Returns whether a split has added the queue since the topic's creation. */
  boolean isSplitChild(String topic, int queueIndex) {
    return queueIndex >= minQueueCount
        && queueIndex >= queueCountsByName.getOrDefault(topic, Integer.MAX_VALUE);
  }

  String getName(int topicIndex) {
    return topics.get(topicIndex).name();
  }

  List<String> getNames() {
    return topics.stream().map(TopicSpec::name).toList();
  }

  long getQueueCount() {
    return queueCount.getAsLong();
  }

  void setQueueCount(LongSupplier queueCount) {
    this.queueCount = queueCount;
  }

  /** Deletes the topics, so that their subscriptions and timers retain no log. */
  @Override
  public void close() {
    ParallelTasks.runForEach(createdNames, driver::deleteTopic);
  }
}
