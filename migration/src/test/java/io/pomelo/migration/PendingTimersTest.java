package io.pomelo.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.apache.rocketmq.common.message.MessageAccessor;
import org.apache.rocketmq.common.message.MessageConst;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;

/** The records have the properties that RocketMQ 5.5.1 stores, and all have one message id. */
class PendingTimersTest {
  private static final MessageQueue WHEEL = new MessageQueue("rmq_sys_wheel_timer", "a", 0);
  private static final long HOUR_MS = 3_600_000;

  private final long nowMs = System.currentTimeMillis();
  private final long slotMs = nowMs + 3 * HOUR_MS;
  private final Map<MessageQueue, List<MessageExt>> queues = new ConcurrentHashMap<>();
  private final List<Long> dueTimes = new CopyOnWriteArrayList<>();
  private final Properties progress = new Properties();
  private PendingTimers timers = new PendingTimers(new Source(), List.of(WHEEL), _ -> true);

  private final class Source implements BrokerReader {
    @Override
    public long fetchEndOffset(MessageQueue queue) {
      return queues.getOrDefault(queue, List.of()).size();
    }

    @Override
    public List<MessageExt> readMessages(MessageQueue queue, long offset, long endOffset) {
      return queues.getOrDefault(queue, List.of()).subList((int) offset, (int) endOffset);
    }

    @Override
    public Properties describeBroker(MessageQueue queue) {
      Properties settings = new Properties();
      settings.setProperty("timerWheelEnable", "true");
      settings.setProperty("timerPrecisionMs", "1000");
      settings.setProperty("messageDelayLevel", "1h 2h");
      settings.putAll(progress);
      return settings;
    }
  }

  @Test
  void movesAllTimersThatShareAMessageId() {
    storeRecord(WHEEL, createTimer("reminder", slotMs));
    storeRecord(WHEEL, createTimer("reminder", slotMs));
    storeRecord(WHEEL, createTimer("cancellation", slotMs + HOUR_MS));

    assertThat(transferTimers()).containsExactly("reminder", "reminder", "cancellation");
  }

  @Test
  void arrivalRemovesOnlyTheTimerThatHasFired() {
    storeRecord(getLevelQueue(1), createMessage("check", nowMs));
    storeRecord(getLevelQueue(2), createMessage("check", nowMs));
    timers.readNewTimers();

    assertThat(timers.recordArrival(createMessage("check", nowMs))).isTrue();
    assertThat(timers.recordArrival(createMessage("check", nowMs + HOUR_MS))).isTrue();

    assertThat(transferTimers()).containsExactly("check");
    assertThat(dueTimes).containsExactly(nowMs + 2 * HOUR_MS);
  }

  @Test
  void movedTimerHidesOnlyItsOwnArrival() {
    storeRecord(WHEEL, createTimer("cancellation", slotMs));
    assertThat(transferTimers()).hasSize(1);

    assertThat(timers.recordArrival(createMessage("late commit", nowMs))).isTrue();
    assertThat(timers.recordArrival(createTimer("cancellation", slotMs))).isFalse();
  }

  @Test
  void recallHoldsWhenItIsRolledBeforeItsTimer() {
    storeRecord(WHEEL, createTimer("recalled", slotMs));
    storeRecord(WHEEL, createRecall());
    storeRecord(WHEEL, markRolled(createRecall()));
    storeRecord(WHEEL, markRolled(createTimer("recalled", slotMs)));

    assertThat(transferTimers()).isEmpty();
  }

  @Test
  void recallLeavesATimerWithAnotherDueTime() {
    storeRecord(WHEEL, createTimer("kept", slotMs + HOUR_MS));
    storeRecord(WHEEL, createRecall());

    assertThat(transferTimers()).containsExactly("kept");
  }

  @Test
  void relativeDelayIsRoundedUp() {
    storeRecord(WHEEL, createTimer("cancellation", slotMs));

    assertThat(transferTimers()).hasSize(1);
    assertThat(dueTimes).containsExactly(slotMs + 1000);
  }

  @Test
  void timersOfOneQueueAreSentSeriallyByDueTimeAndSendOrder() {
    storeRecord(WHEEL, createTimer("5", slotMs + HOUR_MS));
    storeRecord(WHEEL, createTimer("3", slotMs));
    storeRecord(WHEEL, createTimer("4", slotMs));
    storeRecord(WHEEL, markRolled(createTimer("4", slotMs)));
    storeRecord(WHEEL, markRolled(createTimer("3", slotMs)));
    storeRecord(getLevelQueue(2), createMessage("2", nowMs));
    storeRecord(getLevelQueue(1), createMessage("1", nowMs));
    queues.values().stream().flatMap(List::stream).forEach(timer -> timer.setMsgId(getBody(timer)));

    assertThat(transferTimers()).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void movesAnOverdueTimerThatTheWheelHasNotEnqueued() {
    progress.setProperty("wheelReadTimeMs", Long.toString(nowMs));
    progress.setProperty("wheelEnqueueOffset", "1");
    storeOverdueTimer("fired", nowMs - 5 * HOUR_MS);
    storeOverdueTimer("overdue", nowMs - HOUR_MS);
    timers = new PendingTimers(new Source(), List.of(WHEEL), _ -> true);

    assertThat(transferTimers()).containsExactly("overdue");
  }

  @Test
  void movesAPendingTimerOfABrokerWithASlowClock() {
    progress.setProperty("wheelReadTimeMs", Long.toString(nowMs - 2 * HOUR_MS));
    progress.setProperty("wheelEnqueueOffset", "2");
    storeOverdueTimer("fired", nowMs - 5 * HOUR_MS);
    storeOverdueTimer("pending", nowMs - HOUR_MS);
    timers = new PendingTimers(new Source(), List.of(WHEEL), _ -> true);

    assertThat(transferTimers()).containsExactly("pending");
  }

  @Test
  void movesAnOverdueDelayLevel() {
    progress.setProperty("wheelReadTimeMs", Long.toString(nowMs));
    progress.setProperty("scheduleMessageOffset_1", "1,2");
    storeRecord(getLevelQueue(1), createMessage("fired", nowMs - 5 * HOUR_MS));
    storeRecord(getLevelQueue(1), createMessage("overdue", nowMs - 2 * HOUR_MS));
    timers = new PendingTimers(new Source(), List.of(WHEEL), _ -> true);

    assertThat(transferTimers()).containsExactly("overdue");
  }

  private void storeOverdueTimer(String body, long slotTimeMs) {
    MessageExt timer = createTimer(body, slotTimeMs);
    timer.setStoreTimestamp(slotTimeMs - 1000);
    storeRecord(WHEEL, timer);
  }

  private List<String> transferTimers() {
    List<String> bodies = new CopyOnWriteArrayList<>();
    timers.readNewTimers();
    timers.transferTimers(
        (timer, dueTimeMs) -> {
          if (getBody(timer).equals("3")) {
            // A concurrent send overtakes this one.
            LockSupport.parkNanos(100_000_000);
          }
          bodies.add(getBody(timer));
          dueTimes.add(dueTimeMs);
        });
    return bodies;
  }

  private void storeRecord(MessageQueue queue, MessageExt message) {
    List<MessageExt> messages = queues.computeIfAbsent(queue, _ -> new ArrayList<>());
    MessageAccessor.putProperty(message, MessageConst.PROPERTY_REAL_TOPIC, "orders");
    MessageAccessor.putProperty(message, MessageConst.PROPERTY_REAL_QUEUE_ID, "0");
    message.setTopic(queue.getTopic());
    message.setQueueOffset(messages.size());
    messages.add(message);
  }

  private MessageExt createMessage(String body, long storeTimeMs) {
    MessageExt message = new MessageExt();
    message.setTopic("orders");
    message.setBrokerName("a");
    message.setMsgId("ID");
    message.setBody(body.getBytes(UTF_8));
    message.setBornTimestamp(nowMs);
    message.setStoreTimestamp(storeTimeMs);
    return message;
  }

  private MessageExt createTimer(String body, long slotTimeMs) {
    MessageExt timer = createMessage(body, nowMs);
    timer.setDelayTimeMs(slotTimeMs + 700 - nowMs);
    MessageAccessor.putProperty(
        timer, MessageConst.PROPERTY_TIMER_OUT_MS, Long.toString(slotTimeMs));
    return timer;
  }

  private MessageExt createRecall() {
    MessageExt recall = createTimer("0", slotMs);
    MessageAccessor.putProperty(recall, MessageConst.PROPERTY_TIMER_DEL_UNIQKEY, "orders+ID");
    return recall;
  }

  private static MessageExt markRolled(MessageExt timer) {
    MessageAccessor.putProperty(timer, MessageConst.PROPERTY_TIMER_ROLL_TIMES, "1");
    return timer;
  }

  private static MessageQueue getLevelQueue(int level) {
    return new MessageQueue("SCHEDULE_TOPIC_XXXX", "a", level - 1);
  }

  private static String getBody(MessageExt message) {
    return new String(message.getBody(), UTF_8);
  }
}
