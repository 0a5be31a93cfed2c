package io.pomelo.grpctests.latest;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Records sends and handler calls, and checks them against docs/guarantees.md. Thread-safe. */
final class GrowthHistory {
  private static final long MAX_TIMER_DELAY_MS = 5_000;
  private static final int MAX_EXAMPLE_COUNT = 4;

  enum Anomaly {
    LOST,
    /** A refused, rolled-back or cancelled message was delivered, or an undecided one. */
    FORBIDDEN_DELIVERY,
    /** A key's call skipped a message that must be delivered. */
    GAP,
    OVERLAP,
    EARLY_TIMER,
    CHANGED_ID,
    CHANGED_OFFSET,
    /** A consumer terminated, or a cancellation, a count or a listing had a wrong result. */
    WRONG_ANSWER,
    /** A search by id or key missed a stored message. */
    WRONG_LOOKUP,
    /** The promises allow this and the following ones after a fault, or on a saturated machine. */
    DUPLICATE,
    FAILED_REQUEST,
    LATE_TIMER
  }

  enum Expectation {
    /** The producer has not decided the transaction. */
    UNDECIDED,
    OPTIONAL,
    REQUIRED,
    FORBIDDEN
  }

  /** One thread sends all messages of a key, with ascending {@code sequence}. */
  static final class Send {
    final String topic;
    final String key;
    final int sequence;
    final long dueAtMs;
    volatile Expectation expectation = Expectation.OPTIONAL;
    volatile String nativeId;
    volatile String stockId;
    volatile boolean isRepeated;

    private Send(String topic, String key, int sequence, long dueAtMs) {
      this.topic = topic;
      this.key = key;
      this.sequence = sequence;
      this.dueAtMs = dueAtMs;
    }

    String getBody() {
      return topic + "/" + key + "/" + sequence;
    }

    boolean isOrdered() {
      return dueAtMs == 0 && !key.isEmpty();
    }
  }

  /** A finished handler call. The offset is -1 for a gRPC consumer. */
  record Call(Send send, String member, long offset, long startMs, long endMs, boolean isSuccess) {}

  private final long startMs = System.currentTimeMillis();
  private final AtomicInteger nextSequence = new AtomicInteger();
  private final Map<String, Send> sendsByBody = new ConcurrentHashMap<>();
  private final Map<String, Queue<Call>> callsByGroup = new ConcurrentHashMap<>();
  private final Map<Anomaly, Map<String, Queue<String>>> anomalies = new ConcurrentHashMap<>();

  Send addSend(String topic, String key, long dueAtMs) {
    Send send = new Send(topic, key, nextSequence.getAndIncrement(), dueAtMs);
    sendsByBody.put(send.getBody(), send);
    return send;
  }

  /** Ignores the padding after the first space of {@code body}. */
  Send getSend(String body) {
    return sendsByBody.get(body.split(" ", 2)[0]);
  }

  List<Send> listSends(Predicate<Send> filter) {
    return sendsByBody.values().stream()
        .filter(filter)
        .sorted(Comparator.comparingInt(send -> send.sequence))
        .toList();
  }

  void addCall(String group, Call call) {
    getCalls(group).add(call);
  }

  Queue<Call> getCalls(String group) {
    return callsByGroup.computeIfAbsent(group, _ -> new ConcurrentLinkedQueue<>());
  }

  void addAnomaly(Anomaly anomaly, String source, String description) {
    anomalies
        .computeIfAbsent(anomaly, _ -> new ConcurrentHashMap<>())
        .computeIfAbsent(source, _ -> new ConcurrentLinkedQueue<>())
        .add(description);
  }

  void logEvent(String description) {
    System.out.println(formatTime(System.currentTimeMillis()) + " " + description);
  }

  String formatTime(long timeMs) {
    return "%.3fs".formatted((timeMs - startMs) / 1000.0);
  }

  /** Returns the messages of {@code topics} that {@code group} still has to handle. */
  List<Send> listMissingSends(String group, Collection<String> topics) {
    Set<Send> handled =
        getCalls(group).stream()
            .filter(Call::isSuccess)
            .map(Call::send)
            .collect(Collectors.toSet());
    return listSends(
        send ->
            send.expectation == Expectation.REQUIRED
                && topics.contains(send.topic)
                && !handled.contains(send));
  }

  void checkDeliveries(String group, Collection<String> topics) {
    listMissingSends(group, topics)
        .forEach(send -> addAnomaly(Anomaly.LOST, group, send.getBody()));
    Map<Send, Call> firstCalls = new HashMap<>();
    for (Call call : getCalls(group)) {
      Send send = call.send();
      if (send.expectation == Expectation.FORBIDDEN) {
        addAnomaly(Anomaly.FORBIDDEN_DELIVERY, group, describeCall(call));
      }
      if (call.startMs() < send.dueAtMs) {
        addAnomaly(Anomaly.EARLY_TIMER, group, describeCall(call));
      }
      if (call.isSuccess() && firstCalls.putIfAbsent(send, call) != null && !send.isRepeated) {
        addAnomaly(
            Anomaly.DUPLICATE,
            group,
            describeCall(firstCalls.get(send)) + ", " + describeCall(call));
      }
    }
  }

  void checkTimerDelays(String group) {
    Map<Send, Call> firstCalls = new HashMap<>();
    getCalls(group).forEach(call -> firstCalls.putIfAbsent(call.send(), call));
    firstCalls.values().stream()
        .filter(call -> call.send().dueAtMs > 0 && computeDelayMs(call) > MAX_TIMER_DELAY_MS)
        .sorted(Comparator.comparingLong(call -> -computeDelayMs(call)))
        .forEach(
            call ->
                addAnomaly(
                    Anomaly.LATE_TIMER, group, describeCall(call) + " by " + computeDelayMs(call)));
  }

  /**
   * A key may restart at an earlier message, but never skips one, and its calls are serial. With
   * {@code allowsStaleCopies}, only the order of first deliveries is checked.
   */
  void checkOrder(String group, boolean allowsStaleCopies) {
    Set<Send> handledSends = new HashSet<>();
    Map<String, TreeSet<Integer>> requiredSequences = new HashMap<>();
    for (Send send : listSends(s -> s.isOrdered() && s.expectation == Expectation.REQUIRED)) {
      requiredSequences
          .computeIfAbsent(send.topic + "/" + send.key, _ -> new TreeSet<>())
          .add(send.sequence);
    }
    Map<String, Call> lastCalls = new HashMap<>();
    Map<String, Call> lastOrderedCalls = new HashMap<>();
    List<Call> calls = new ArrayList<>(getCalls(group));
    calls.sort(Comparator.comparingLong(Call::startMs));
    for (Call call : calls) {
      Send send = call.send();
      String key = send.topic + "/" + send.key;
      Call last = lastCalls.put(key, call);
      if (last != null && !send.key.isEmpty() && call.startMs() < last.endMs()) {
        addAnomaly(Anomaly.OVERLAP, group, describeCall(last) + ", " + describeCall(call));
      }
      if (send.isOrdered() && call.isSuccess() && (handledSends.add(send) || !allowsStaleCopies)) {
        Call previous = lastOrderedCalls.put(key, call);
        Integer expected =
            requiredSequences
                .getOrDefault(key, new TreeSet<>())
                .higher(previous == null ? -1 : previous.send().sequence);
        if (expected != null && expected < send.sequence) {
          addAnomaly(
              Anomaly.GAP,
              group,
              "%s, %s skips %d"
                  .formatted(
                      previous == null ? "start" : describeCall(previous),
                      describeCall(call),
                      expected));
        }
      }
    }
  }

  /**
   * A native send has one offset in all calls of {@code groups}. A stock client's own retry can
   * store a second copy, so only each group's first call of such a send is compared.
   */
  void checkOffsets(Collection<String> groups) {
    Map<Send, Call> firstCalls = new HashMap<>();
    for (String group : groups) {
      Set<Send> calledSends = new HashSet<>();
      for (Call call : getCalls(group)) {
        Call first = firstCalls.computeIfAbsent(call.send(), _ -> call);
        boolean isCompared = calledSends.add(call.send()) || call.send().nativeId != null;
        if (isCompared && first.offset() != call.offset()) {
          addAnomaly(
              Anomaly.CHANGED_OFFSET, group, describeCall(first) + ", " + describeCall(call));
        }
      }
    }
  }

  /** Returns a line with a count and examples for each selected anomaly of each source. */
  List<String> describeAnomalies(Predicate<Anomaly> filter) {
    List<String> lines = new ArrayList<>();
    new TreeMap<>(anomalies)
        .forEach(
            (anomaly, bySource) -> {
              if (filter.test(anomaly)) {
                new TreeMap<>(bySource)
                    .forEach(
                        (source, descriptions) ->
                            lines.add(
                                "%s %s x%d: %s"
                                    .formatted(
                                        anomaly,
                                        source,
                                        descriptions.size(),
                                        descriptions.stream().limit(MAX_EXAMPLE_COUNT).toList())));
              }
            });
    return lines;
  }

  String describeCounts() {
    return "sends %s, calls %d"
        .formatted(
            sendsByBody.values().stream()
                .collect(Collectors.groupingBy(send -> send.expectation, Collectors.counting())),
            callsByGroup.values().stream().mapToInt(Queue::size).sum());
  }

  private static long computeDelayMs(Call call) {
    return call.startMs() - call.send().dueAtMs;
  }

  private String describeCall(Call call) {
    return "%s%s@%d by %s at %s+%dms"
        .formatted(
            call.send().getBody(),
            call.send().dueAtMs > 0 ? "(timer)" : "",
            call.offset(),
            call.member(),
            formatTime(call.startMs()),
            call.endMs() - call.startMs());
  }
}
