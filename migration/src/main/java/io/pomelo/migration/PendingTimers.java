package io.pomelo.migration;

import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.commons.lang3.math.NumberUtils;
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

  /** The margin to the progress that a broker reports, for timers in its internal buffers. */
  private static final Duration MAX_FIRING_DELAY = Duration.ofMinutes(10);

  /** RocketMQ fires a timer early by up to its precision, and by its clock error. */
  private static final Duration MAX_FIRING_LEAD = Duration.ofMinutes(1);

  /** Bounds the bodies in memory. */
  private static final int TRANSFER_BATCH_SIZE = 256;

  /** RocketMQ's default limit for the messages of one pull. */
  private static final int PULL_SIZE = 32;

  /**
   * What a timer's records and its arrival have in common. The message id does not suffice, because
   * a client keeps it when it sends a message again. Even these values can be equal.
   */
  private record TimerId(SlotId slot, int attempt, long bornTimeMs, int bodyHash) {
    TimerId(String topic, MessageExt message) {
      this(
          new SlotId(topic, message.getMsgId(), getSlotTimeMs(message)),
          message.getReconsumeTimes(),
          message.getBornTimestamp(),
          Arrays.hashCode(message.getBody()));
    }
  }

  /** The timers that one recall cancels. */
  private record SlotId(String topic, String messageId, long slotTimeMs) {}

  /**
   * RocketMQ rolls a distant timer: it appends it again, in no particular order. {@code sendTimeMs}
   * and {@code firstOffset} are therefore those of the oldest record that it retains.
   */
  private record Timer(
      SystemQueue queue,
      long offset,
      long rollCount,
      long dueTimeMs,
      long sendTimeMs,
      long firstOffset,
      boolean isTransferred) {
    static final Comparator<Timer> DELIVERY_ORDER =
        Comparator.comparingLong(Timer::dueTimeMs)
            .thenComparingLong(Timer::sendTimeMs)
            .thenComparingLong(Timer::firstOffset);

    Timer markTransferred() {
      return new Timer(queue, offset, rollCount, dueTimeMs, sendTimeMs, firstOffset, true);
    }

    /** An arrival names its slot, but not its delay level. */
    boolean mayHaveFiredAs(MessageExt arrival) {
      return queue.isWheel() || dueTimeMs <= arrival.getStoreTimestamp();
    }
  }

  /** A queue of timers, or of the messages with one delay level. */
  private static final class SystemQueue {
    final MessageQueue queue;

    /** The width of the wheel's slots, or the level's delay. */
    final Duration interval;

    long nextOffset;

    SystemQueue(MessageQueue queue, Duration interval) {
      this.queue = queue;
      this.interval = interval;
    }

    boolean isWheel() {
      return queue.getTopic().equals(TIMER_TOPIC);
    }

    long getDueTimeMs(MessageExt message) {
      if (!isWheel()) {
        return message.getStoreTimestamp() + interval.toMillis();
      }
      // Of a relative delay, the broker keeps only the start of the slot in which it ends.
      boolean isRelative =
          message.getProperty(MessageConst.PROPERTY_TIMER_DELAY_SEC) != null
              || message.getProperty(MessageConst.PROPERTY_TIMER_DELAY_MS) != null;
      return isRelative
          ? getSlotTimeMs(message) + interval.toMillis()
          : Math.max(getSlotTimeMs(message), message.getDeliverTimeMs());
    }
  }

  private final BrokerReader source;
  private final Predicate<MessageExt> filter;
  private final List<SystemQueue> systemQueues = new ArrayList<>();
  private final Map<TimerId, List<Timer>> timersById = new HashMap<>();
  private final Set<SlotId> recalledSlots = new HashSet<>();
  private Consumer<MessageExt> wheelObserver = _ -> {};
  private boolean hasUntransferredTimers;

  /** All timers that were due by this time, on their broker's clock, have fired. */
  private long horizonMs = System.currentTimeMillis() - MAX_FIRING_DELAY.toMillis();

  /**
   * {@code brokerQueues} has any one queue of each broker, and {@code filter} selects the timers.
   */
  PendingTimers(
      BrokerReader source, Collection<MessageQueue> brokerQueues, Predicate<MessageExt> filter) {
    this.source = source;
    this.filter = filter;
    brokerQueues.forEach(queue -> addBroker(queue.getBrokerName(), source.describeBroker(queue)));
  }

  /** Every message that was stored since this time must pass {@link #recordArrival}. */
  long getHorizonMs() {
    return Math.max(0, horizonMs - MAX_FIRING_LEAD.toMillis());
  }

  /** {@code observer} receives every record of the brokers' wheels, whatever the filter. */
  void setWheelObserver(Consumer<MessageExt> observer) {
    wheelObserver = observer;
  }

  /**
   * Reads the new timers. Call it after fetching the queues' ends, and before reading up to them.
   */
  void readNewTimers() {
    for (SystemQueue system : systemQueues) {
      long endOffset = source.fetchEndOffset(system.queue);
      source
          .streamMessages(system.queue, system.nextOffset, endOffset)
          .forEach(
              message -> {
                if (system.isWheel()) {
                  wheelObserver.accept(message);
                }
                if (filter.test(message)) {
                  recordTimer(system, message);
                }
              });
      system.nextOffset = endOffset;
    }
  }

  /** Records a message of a queue. Returns false if the target already has it as a timer. */
  synchronized boolean recordArrival(MessageExt message) {
    TimerId id = new TimerId(message.getTopic(), message);
    List<Timer> candidates = timersById.getOrDefault(id, List.of());
    Optional<Timer> fired =
        candidates.stream()
            .filter(timer -> timer.mayHaveFiredAs(message))
            .min(Timer.DELIVERY_ORDER);
    fired.ifPresent(candidates::remove);
    if (candidates.isEmpty()) {
      timersById.remove(id);
    }
    return fired.filter(Timer::isTransferred).isEmpty();
  }

  /**
   * Passes each timer once to {@code sender}, with its due time. The calls for one sharding key or
   * queue are serial and in delivery order, because the target fires an overdue timer at once, and
   * orders equal due times by arrival.
   */
  void transferTimers(ObjLongConsumer<MessageExt> sender) {
    if (!hasUntransferredTimers) {
      return;
    }
    hasUntransferredTimers = false;
    timersById.keySet().removeIf(id -> recalledSlots.contains(id.slot()));
    List<Timer> timers =
        timersById.values().stream()
            .flatMap(List::stream)
            .filter(timer -> !timer.isTransferred())
            .sorted(Timer.DELIVERY_ORDER)
            .toList();
    timersById.values().forEach(siblings -> siblings.replaceAll(Timer::markTransferred));
    timers.stream()
        .gather(Gatherers.windowFixed(TRANSFER_BATCH_SIZE))
        .forEach(
            batch ->
                ConcurrentRequests.runForEach(
                    loadTimers(batch).collect(groupingBy(PendingTimers::getOrderKey)).values(),
                    sequence ->
                        sequence.forEach(
                            timer -> sender.accept(timer.message(), timer.dueTimeMs()))));
  }

  private record LoadedTimer(MessageExt message, long dueTimeMs) {}

  private Stream<LoadedTimer> loadTimers(List<Timer> batch) {
    Map<Timer, MessageExt> messages = new ConcurrentHashMap<>();
    ConcurrentRequests.runForEach(
        batch.stream()
            .collect(groupingBy(timer -> Map.entry(timer.queue(), timer.offset() / PULL_SIZE)))
            .values(),
        neighbors -> readTimers(neighbors, messages));
    return batch.stream()
        .map(
            timer -> {
              MessageExt message = messages.get(timer);
              if (message == null) {
                throw new MigrationException(
                    "the timer at offset "
                        + timer.offset()
                        + " of "
                        + timer.queue().queue
                        + " has expired");
              }
              return new LoadedTimer(message, timer.dueTimeMs());
            });
  }

  private void readTimers(List<Timer> neighbors, Map<Timer, MessageExt> target) {
    NavigableMap<Long, Timer> byOffset = new TreeMap<>();
    neighbors.forEach(timer -> byOffset.put(timer.offset(), timer));
    source
        .streamMessages(
            neighbors.getFirst().queue().queue, byOffset.firstKey(), byOffset.lastKey() + 1)
        .forEach(
            message -> {
              Timer timer = byOffset.get(message.getQueueOffset());
              if (timer != null) {
                target.put(timer, message);
              }
            });
  }

  private static List<String> getOrderKey(LoadedTimer timer) {
    MessageExt message = timer.message();
    String topic = message.getProperty(MessageConst.PROPERTY_REAL_TOPIC);
    String shardingKey = message.getProperty(MessageConst.PROPERTY_SHARDING_KEY);
    return shardingKey != null
        ? List.of(topic, shardingKey)
        : List.of(
            topic,
            message.getBrokerName(),
            message.getProperty(MessageConst.PROPERTY_REAL_QUEUE_ID));
  }

  /** Starts to read a broker's timers, and moves the horizon before the oldest pending one. */
  void addBroker(String name, Properties settings) {
    if (Boolean.parseBoolean(settings.getProperty("timerWheelEnable"))) {
      Duration precision =
          Duration.ofMillis(Long.parseLong(settings.getProperty("timerPrecisionMs")));
      SystemQueue wheel = new SystemQueue(new MessageQueue(TIMER_TOPIC, name, 0), precision);
      systemQueues.add(wheel);
      // The RocksDB store of timers reports no progress.
      boolean usesRocksDb = Boolean.parseBoolean(settings.getProperty("timerRocksDBEnable"));
      lowerHorizon(usesRocksDb ? 0 : getNumber(settings, BrokerReader.WHEEL_READ_TIME_MS));
      findRecord(wheel, getNumber(settings, BrokerReader.WHEEL_ENQUEUE_OFFSET))
          .ifPresent(oldest -> lowerHorizon(oldest.getStoreTimestamp()));
    }
    String[] levels = settings.getProperty("messageDelayLevel").strip().split(" +", -1);
    for (int index = 0; index < levels.length; index++) {
      Duration delay = Duration.parse((levels[index].endsWith("d") ? "P" : "PT") + levels[index]);
      SystemQueue level =
          new SystemQueue(
              new MessageQueue(TopicValidator.RMQ_SYS_SCHEDULE_TOPIC, name, index), delay);
      systemQueues.add(level);
      findRecord(level, getNumber(settings, "scheduleMessageOffset_" + (index + 1)))
          .ifPresent(oldest -> lowerHorizon(level.getDueTimeMs(oldest)));
    }
  }

  private void lowerHorizon(long oldestDueTimeMs) {
    horizonMs = Math.min(horizonMs, oldestDueTimeMs - MAX_FIRING_DELAY.toMillis());
  }

  private Optional<MessageExt> findRecord(SystemQueue system, long offset) {
    return source.readMessages(system.queue, offset, source.fetchEndOffset(system.queue)).stream()
        .findFirst();
  }

  /** Returns the first of a property's comma-separated numbers, or 0 without the property. */
  private static long getNumber(Properties settings, String name) {
    return Long.parseLong(settings.getProperty(name, "0").split(",", 2)[0]);
  }

  private void recordTimer(SystemQueue system, MessageExt message) {
    String topic = message.getProperty(MessageConst.PROPERTY_REAL_TOPIC);
    String recalledKey = message.getProperty(MessageConst.PROPERTY_TIMER_DEL_UNIQKEY);
    if (recalledKey != null) {
      // Depending on a broker setting, the topic and a plus sign precede the message id.
      String messageId = recalledKey.substring(recalledKey.indexOf('+') + 1);
      if (getSlotTimeMs(message) > getHorizonMs()) {
        recalledSlots.add(new SlotId(topic, messageId, getSlotTimeMs(message)));
      }
    } else if (system.getDueTimeMs(message) > horizonMs) {
      hasUntransferredTimers = true;
      addTimer(
          timersById.computeIfAbsent(new TimerId(topic, message), _ -> new ArrayList<>(1)),
          system,
          message);
    }
  }

  private static void addTimer(List<Timer> siblings, SystemQueue system, MessageExt message) {
    long offset = message.getQueueOffset();
    long dueTimeMs = system.getDueTimeMs(message);
    long rollCount =
        NumberUtils.toLong(message.getProperty(MessageConst.PROPERTY_TIMER_ROLL_TIMES));
    for (int index = 0; index < siblings.size(); index++) {
      Timer earlier = siblings.get(index);
      if (earlier.rollCount() < rollCount) {
        siblings.set(
            index,
            new Timer(
                system,
                offset,
                rollCount,
                dueTimeMs,
                earlier.sendTimeMs(),
                earlier.firstOffset(),
                earlier.isTransferred()));
        return;
      }
    }
    long sendTimeMs = rollCount == 0 ? message.getStoreTimestamp() : message.getBornTimestamp();
    siblings.add(new Timer(system, offset, rollCount, dueTimeMs, sendTimeMs, offset, false));
  }

  /** Returns 0 for a message that has not been in the wheel. */
  static long getSlotTimeMs(MessageExt message) {
    return NumberUtils.toLong(message.getProperty(MessageConst.PROPERTY_TIMER_OUT_MS));
  }
}
