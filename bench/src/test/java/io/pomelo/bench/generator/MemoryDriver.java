package io.pomelo.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.checker.ReportedCancellation;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.checker.ViolationType;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.driver.DriverProducer.DecisionOutcome;
import io.pomelo.bench.driver.DriverProducer.OutgoingMessage;
import io.pomelo.bench.driver.DriverProducer.PreparedTransaction;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A model broker that keeps the promises, with one queue per topic and one member per consumer
 * group. Tests inject defects through its two hooks. Its monitor guards all broker state.
 */
final class MemoryDriver implements BrokerDriver {
  static final long CHECK_DELAY_MS = 300;

  /** Maps the messages that become visible together to those that are delivered. */
  UnaryOperator<List<OutgoingMessage>> publicationHook = UnaryOperator.identity();

  /** Runs before a send; a result other than ACKNOWLEDGED makes it fail and store nothing. */
  Supplier<SendOutcome> sendHook = () -> SendOutcome.ACKNOWLEDGED;

  Set<ViolationType> toleratedViolations = Set.of();
  List<InetSocketAddress> remoteAddresses = List.of();

  final Map<String, Long> endOffsetsByTopic = new ConcurrentHashMap<>();
  final AtomicInteger openClientCount = new AtomicInteger();

  private final Map<String, BlockingQueue<Delivery>> backlogsByGroup = new ConcurrentHashMap<>();
  private final Map<String, List<OutgoingMessage>> heldMessagesByKey = new HashMap<>();
  private final Set<OutgoingMessage> firedTimers = new HashSet<>();
  private final Set<OutgoingMessage> cancelledTimers = new HashSet<>();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();

  @Override
  public Set<ViolationType> getToleratedViolations() {
    return toleratedViolations;
  }

  @Override
  public List<InetSocketAddress> listRemoteAddresses() {
    return remoteAddresses;
  }

  @Override
  public int getGroupCount() {
    return 1;
  }

  @Override
  public void createTopic(TopicSpec topic) {
    endOffsetsByTopic.put(topic.name(), 0L);
  }

  @Override
  public void deleteTopic(String name) {
    endOffsetsByTopic.remove(name);
  }

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, Predicate<String> checkHandler) {
    openClientCount.incrementAndGet();
    return new DriverProducer() {
      @Override
      public SendReceipt sendMessage(OutgoingMessage message) {
        SendOutcome outcome = sendHook.get();
        if (outcome != SendOutcome.ACKNOWLEDGED) {
          return new SendReceipt(outcome, null, null, "injected " + outcome);
        }
        storeMessage(message);
        return new SendReceipt(outcome, null, createTimer(message), null);
      }

      @Override
      public CompletableFuture<SendReceipt> sendMessageAsync(OutgoingMessage message) {
        return CompletableFuture.completedFuture(sendMessage(message));
      }

      @Override
      public SendReceipt prepareTransaction(List<OutgoingMessage> messages) {
        return new SendReceipt(
            SendOutcome.ACKNOWLEDGED,
            openTransaction(messages, checkHandler),
            createTimer(messages.getLast()),
            null);
      }

      @Override
      public void close() {
        openClientCount.decrementAndGet();
      }
    };
  }

  @Override
  public GroupMember startMember(
      String consumerGroup, List<String> topics, DeliveryHandler handler) {
    openClientCount.incrementAndGet();
    BlockingQueue<Delivery> backlog =
        backlogsByGroup.computeIfAbsent(consumerGroup, _ -> new LinkedBlockingQueue<>());
    ExecutorService executor = Executors.newSingleThreadExecutor();
    CompletableFuture<Void> termination =
        CompletableFuture.runAsync(() -> consumeBacklog(backlog, handler), executor);
    return new GroupMember() {
      @Override
      public int getAssignedQueueCount() {
        return topics.size();
      }

      @Override
      public void throwIfFailed() {
        termination.getNow(null);
      }

      @Override
      public void close() {
        executor.shutdownNow();
        executor.close();
        openClientCount.decrementAndGet();
      }
    };
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  private static void consumeBacklog(BlockingQueue<Delivery> backlog, DeliveryHandler handler) {
    Delivery delivery = null;
    while (true) {
      try {
        delivery = delivery == null ? backlog.take() : delivery;
        handler.handleDelivery(delivery);
        delivery = null;
      } catch (IllegalStateException e) {
        assertThat(e).hasMessageContaining("failure-rate");
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  private synchronized void storeMessage(OutgoingMessage message) {
    if (message.dueAtMs() != 0) {
      scheduleTask(() -> fireTimer(message), message.dueAtMs() - System.currentTimeMillis() + 1);
    } else if (heldMessagesByKey.containsKey(message.key())) {
      heldMessagesByKey.get(message.key()).add(message);
    } else {
      publishMessages(List.of(message));
    }
  }

  private synchronized void fireTimer(OutgoingMessage message) {
    if (!cancelledTimers.contains(message)) {
      firedTimers.add(message);
      publishMessages(List.of(message));
    }
  }

  private DriverProducer.PendingTimer createTimer(OutgoingMessage message) {
    return message.dueAtMs() == 0 ? null : () -> cancelTimer(message);
  }

  private synchronized ReportedCancellation cancelTimer(OutgoingMessage message) {
    cancelledTimers.add(message);
    return firedTimers.contains(message)
        ? ReportedCancellation.NOT_CANCELLED
        : ReportedCancellation.CANCELLED;
  }

  private synchronized PreparedTransaction openTransaction(
      List<OutgoingMessage> messages, Predicate<String> checkHandler) {
    String id = messages.getFirst().key();
    heldMessagesByKey.put(id, new ArrayList<>());
    scheduleTask(
        () -> {
          if (isOpen(id)) {
            decideTransaction(messages, checkHandler.test(id));
          }
        },
        CHECK_DELAY_MS);
    return new PreparedTransaction() {
      @Override
      public String getId() {
        return id;
      }

      @Override
      public DecisionOutcome reportDecision(boolean commit) {
        decideTransaction(messages, commit);
        return DecisionOutcome.ACKNOWLEDGED;
      }
    };
  }

  private synchronized boolean isOpen(String id) {
    return heldMessagesByKey.containsKey(id);
  }

  private synchronized void decideTransaction(List<OutgoingMessage> messages, boolean commit) {
    List<OutgoingMessage> released = heldMessagesByKey.remove(messages.getFirst().key());
    if (released == null) {
      return;
    }
    if (commit) {
      released.addFirst(messages.getFirst());
      messages.stream().skip(1).forEach(this::storeMessage);
    }
    publishMessages(released);
  }

  private void publishMessages(List<OutgoingMessage> messages) {
    for (OutgoingMessage message : publicationHook.apply(messages)) {
      Long endOffset =
          endOffsetsByTopic.computeIfPresent(message.topic(), (_, offset) -> offset + 1);
      if (endOffset != null) {
        Delivery delivery =
            new Delivery(message.topic(), message.key(), 0, endOffset - 1, message.body());
        backlogsByGroup.values().forEach(backlog -> backlog.add(delivery));
      }
    }
  }

  private void scheduleTask(Runnable task, long delayMs) {
    var _ = scheduler.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }
}
