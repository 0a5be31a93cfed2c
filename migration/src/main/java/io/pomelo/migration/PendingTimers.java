package io.pomelo.migration;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Properties;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.apache.rocketmq.common.topic.TopicValidator;

/**
 * The source's timers and retries that have not entered their queues. RocketMQ keeps firing during
 * a migration, so they are tracked by identity: its system topics add them, and a recall or their
 * appearance in a queue removes them.
 */
final class PendingTimers {
  private static final String TIMER_TOPIC = "rmq_sys_wheel_timer";

  /** A timer that was due this long before the start, plus the source's reported lag, has fired. */
  private static final Duration MAX_FIRING_DELAY = Duration.ofMinutes(10);

  /** RocketMQ fires a timer early by up to its precision, and by its clock error. */
  private static final Duration MAX_FIRING_LEAD = Duration.ofMinutes(1);

  private record TimerId(String topic, String messageId, int attempt) {}

  private record Location(SystemQueue queue, long offset) {}

  /** A queue of timers, or of the messages with one delay level. */
  private static final class SystemQueue {
    final MessageQueue queue;
    final Duration levelDelay;
    long nextOffset;

    SystemQueue(MessageQueue queue, Duration levelDelay) {
      this.queue = queue;
      this.levelDelay = levelDelay;
    }

    long getDueTimeMs(MessageExt message) {
      if (!queue.getTopic().equals(TIMER_TOPIC)) {
        return message.getStoreTimestamp() + levelDelay.toMillis();
      }
      // The broker's own value is rounded down.
      String requested = message.getProperty(MessageConst.PROPERTY_TIMER_DELIVER_MS);
      return Math.max(
          requested == null ? 0 : Long.parseLong(requested),
          Long.parseLong(message.getProperty(MessageConst.PROPERTY_TIMER_OUT_MS)));
    }
  }

  private final RemoteCluster source;
  private final Predicate<MessageExt> filter;
  private final List<SystemQueue> systemQueues = new ArrayList<>();
  private final Map<TimerId, Location> locations = new ConcurrentHashMap<>();
  private long horizonMs = System.currentTimeMillis() - MAX_FIRING_DELAY.toMillis();
  private volatile boolean isTransferred;

  /**
   * {@code brokerQueues} has any one queue of each broker, and {@code filter} selects the timers.
   */
  PendingTimers(
      RemoteCluster source, Collection<MessageQueue> brokerQueues, Predicate<MessageExt> filter) {
    this.source = source;
    this.filter = filter;
    brokerQueues.forEach(queue -> addBroker(queue.getBrokerName(), source.describeBroker(queue)));
  }

  /** Every message that was stored since this time must pass {@link #recordArrival}. */
  long getHorizonMs() {
    return horizonMs - MAX_FIRING_LEAD.toMillis();
  }

  /**
   * Reads the new timers. Call it after fetching the queues' ends, and before reading up to them.
   */
  void readNewTimers() {
    for (SystemQueue system : systemQueues) {
      long endOffset = source.fetchEndOffset(system.queue);
      source
          .streamBatches(system.queue, system.nextOffset, endOffset)
          .flatMap(List::stream)
          .filter(filter)
          .forEach(message -> recordTimer(system, message));
      system.nextOffset = endOffset;
    }
  }

  /** Records a message of a queue. Returns false if the target already has it as a timer. */
  boolean recordArrival(MessageExt message) {
    TimerId id = new TimerId(message.getTopic(), message.getMsgId(), message.getReconsumeTimes());
    if (isTransferred) {
      return !locations.containsKey(id);
    }
    locations.remove(id);
    return true;
  }

  /**
   * Passes each timer and its due time to {@code sender}, concurrently, and returns their count.
   */
  int transferTimers(ObjLongConsumer<MessageExt> sender) {
    isTransferred = true;
    Map<SystemQueue, NavigableSet<Long>> offsetsByQueue = new HashMap<>();
    locations
        .values()
        .forEach(
            location ->
                offsetsByQueue
                    .computeIfAbsent(location.queue(), _ -> new TreeSet<>())
                    .add(location.offset()));
    offsetsByQueue.forEach(
        (system, offsets) -> {
          while (!offsets.isEmpty()) {
            List<MessageExt> timers =
                source.readMessages(system.queue, offsets.first(), offsets.last() + 1).stream()
                    .filter(message -> offsets.remove(message.getQueueOffset()))
                    .toList();
            if (timers.isEmpty()) {
              throw new MigrationException(
                  "the timer at offset "
                      + offsets.first()
                      + " of "
                      + system.queue
                      + " has expired");
            }
            ConcurrentRequests.runForEach(
                timers, timer -> sender.accept(timer, system.getDueTimeMs(timer)));
          }
        });
    return locations.size();
  }

  private void addBroker(String name, Properties settings) {
    horizonMs -=
        TimeUnit.SECONDS.toMillis(
            Math.max(0, Long.parseLong(settings.getProperty("timerReadBehind", "0"))));
    if (Boolean.parseBoolean(settings.getProperty("timerWheelEnable"))) {
      systemQueues.add(new SystemQueue(new MessageQueue(TIMER_TOPIC, name, 0), Duration.ZERO));
    }
    String[] levels = settings.getProperty("messageDelayLevel").strip().split(" +", -1);
    for (int index = 0; index < levels.length; index++) {
      Duration delay = Duration.parse((levels[index].endsWith("d") ? "P" : "PT") + levels[index]);
      systemQueues.add(
          new SystemQueue(
              new MessageQueue(TopicValidator.RMQ_SYS_SCHEDULE_TOPIC, name, index), delay));
    }
  }

  private void recordTimer(SystemQueue system, MessageExt message) {
    String topic = message.getProperty(MessageConst.PROPERTY_REAL_TOPIC);
    String recalledKey = message.getProperty(MessageConst.PROPERTY_TIMER_DEL_UNIQKEY);
    if (recalledKey != null) {
      // Depending on a broker setting, the topic and a plus sign precede the message id.
      locations.remove(new TimerId(topic, recalledKey.substring(recalledKey.indexOf('+') + 1), 0));
    } else if (system.getDueTimeMs(message) > horizonMs) {
      locations.put(
          new TimerId(topic, message.getMsgId(), message.getReconsumeTimes()),
          new Location(system, message.getQueueOffset()));
    }
  }
}
