package io.pomelo.server.admin;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.consumer.origin.OriginTopic;
import io.pomelo.client.producer.StoredMessage;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.server.admin.ExcludedGroup.StoredRecord;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.Retries;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends the cluster what a group that it has given up still owes to consumers. Its messages are
 * only read, so an interrupted adoption can be repeated, which causes duplicates. See
 * journal/group-adoption.md.
 */
public final class GroupAdoption implements Closeable {
  private static final int MAX_PENDING_SENDS = 4096;

  /** A transaction without a decision, and its first message. */
  public record UndecidedTransaction(String transactionId, String topic, String key) {}

  /** The counts of sent messages and timers, and the topics that the cluster lacked. */
  public record Result(long messageCount, long timerCount, List<String> createdTopics) {}

  /** An order key of a topic. */
  public record TopicKey(String topic, String key) {}

  /** Learns of each stored timer. */
  public interface HandleListener {
    void onHandleReplaced(String oldHandle, String newHandle) throws IOException;
  }

  private record PendingSend(StoredMessage original, CompletableFuture<SendResult> result) {}

  private final ExcludedGroup group;
  private final PomeloClient client;
  private final NodeConnector connector;

  /** Selects the records that the cluster lacks. */
  private final Predicate<StoredRecord> filter;

  private Consumer<TopicKey> keyListener = _ -> {};

  /** In log order, which is each key's order. They have no bodies. */
  private final List<StoredRecord> heldMessages = new ArrayList<>();

  private final Map<Long, UndecidedTransaction> transactionsByPosition = new LinkedHashMap<>();

  /** {@code fencedFilter} is null unless the group is the fenced copy of one of the cluster's. */
  private GroupAdoption(
      ExcludedGroup group,
      PomeloClient client,
      NodeConnector connector,
      @Nullable Predicate<StoredRecord> fencedFilter)
      throws IOException {
    filter = Objects.requireNonNullElse(fencedFilter, _ -> true);
    this.connector = connector;
    this.group = group;
    this.client = client;
    ClusterMetadata metadata = client.newAdminClient().describeCluster();
    if (!metadata.getClusterId().equals(group.getClusterId())) {
      throw NodeReplacement.newRefusal(
          "the group belongs to cluster %s, not to %s"
              .formatted(group.getClusterId(), metadata.getClusterId()));
    }
    if (fencedFilter == null && group.isPartOf(metadata)) {
      throw NodeReplacement.newRefusal("the group is part of the cluster");
    }
    loadTransactions();
  }

  private void loadTransactions() throws IOException {
    heldMessages.clear();
    transactionsByPosition.clear();
    group.readHeldMessages(heldMessages::add);
    heldMessages.removeIf(held -> !filter.test(held));
    heldMessages.sort(Comparator.comparingLong(held -> held.found().position()));
    for (StoredRecord held : heldMessages) {
      if (held.found().state() == MessageState.HALF) {
        transactionsByPosition.putIfAbsent(
            held.found().transactionPosition(),
            new UndecidedTransaction(
                held.id().toString(),
                held.location().topic().name(),
                MessageRecord.getKey(held.getRecord(), 0)));
      }
    }
  }

  /** Connects to group {@code groupId} at {@code addresses}, and changes nothing. */
  public static GroupAdoption prepareAdoption(
      NodeConnector connector,
      List<HostPort> addresses,
      int groupId,
      PomeloClient client,
      Duration leaderTimeout)
      throws IOException {
    List<ExcludedGroup> connected = new ArrayList<>();
    Retries.runWithRetries(
        leaderTimeout,
        () -> connected.add(ExcludedGroup.connectToLeader(connector, addresses, groupId)));
    return createAdoption(connected.getFirst(), client, connector, null);
  }

  /** Connects to the leader of a fenced group, of whose records {@code filter} selects. */
  static GroupAdoption prepareFencedAdoption(
      NodeConnector connector,
      HostPort leader,
      int groupId,
      PomeloClient client,
      Predicate<StoredRecord> filter)
      throws IOException {
    return createAdoption(
        ExcludedGroup.connectToLeader(connector, List.of(leader), groupId),
        client,
        connector,
        filter);
  }

  private static GroupAdoption createAdoption(
      ExcludedGroup group,
      PomeloClient client,
      NodeConnector connector,
      @Nullable Predicate<StoredRecord> fencedFilter)
      throws IOException {
    try {
      return new GroupAdoption(group, client, connector, fencedFilter);
    } catch (IOException | RuntimeException e) {
      group.close();
      throw e;
    }
  }

  /**
   * The application knows these by their old ids, so it could not answer the check of a new half
   * message. The operator decides them instead.
   */
  public List<UndecidedTransaction> listTransactions() {
    return List.copyOf(transactionsByPosition.values());
  }

  /** {@code listener} learns the key of each message that is sent without a delay. */
  void setKeyListener(Consumer<TopicKey> listener) {
    keyListener = listener;
  }

  public void checkDecisions(Set<String> committedIds, Set<String> rolledBackIds) {
    checkDecisions(listTransactions(), committedIds, rolledBackIds);
  }

  /** Throws INVALID_ARGUMENT unless the sets name each transaction once, and nothing else. */
  public static void checkDecisions(
      List<UndecidedTransaction> transactions,
      Set<String> committedIds,
      Set<String> rolledBackIds) {
    Set<String> openIds = new HashSet<>();
    for (UndecidedTransaction transaction : transactions) {
      String id = transaction.transactionId();
      openIds.add(id);
      if (committedIds.contains(id) == rolledBackIds.contains(id)) {
        throw NodeReplacement.newRefusal(
            "transaction %s needs exactly one of --commit and --rollback; --dry-run lists all %d"
                .formatted(id, transactions.size()));
      }
    }
    for (Set<String> ids : List.of(committedIds, rolledBackIds)) {
      for (String id : ids) {
        if (!openIds.contains(id)) {
          throw NodeReplacement.newRefusal("the group has no open transaction " + id);
        }
      }
    }
  }

  /** Returns once the cluster has acknowledged all sends. */
  public Result adoptGroup(
      Set<String> committedIds, Set<String> rolledBackIds, HandleListener listener)
      throws IOException {
    checkDecisions(committedIds, rolledBackIds);
    group.excludeGroup();
    loadTransactions();
    checkDecisions(committedIds, rolledBackIds);
    List<String> createdTopics =
        AdoptedTopics.createMissing(group, client.newAdminClient(), connector);
    Map<Integer, Long> offsetsByQueueId = group.findBacklogStarts();
    try (Producer producer = client.newProducer()) {
      Sender sender = new Sender(producer, listener);
      sendQueues(offsetsByQueueId, sender);
      for (StoredRecord held : heldMessages) {
        if (held.found().state() != MessageState.HALF
            || committedIds.contains(getTransactionId(held))) {
          group.readHeldBody(held, sender::sendRecord);
        }
      }
      group.readTimers(sender::sendRecord);
      // The group still fires timers.
      sendQueues(offsetsByQueueId, sender);
      sender.awaitSends(0);
      group.checkUnchanged(/* excludes= */ false);
      return new Result(sender.messageCount, sender.timerCount, createdTopics);
    }
  }

  private String getTransactionId(StoredRecord half) {
    return Objects.requireNonNull(transactionsByPosition.get(half.found().transactionPosition()))
        .transactionId();
  }

  /** Advances each offset beyond the messages that it has sent. */
  private void sendQueues(Map<Integer, Long> offsetsByQueueId, Sender sender) throws IOException {
    // Most queues have no backlog, and a read of each would take a round trip.
    Map<Integer, Long> endOffsetsByQueueId = group.findEndOffsets();
    for (Map.Entry<Integer, Long> entry : offsetsByQueueId.entrySet()) {
      if (entry.getValue() >= endOffsetsByQueueId.getOrDefault(entry.getKey(), Long.MAX_VALUE)) {
        continue;
      }
      group.readQueue(
          entry.getKey(),
          entry.getValue(),
          stored -> {
            sender.sendRecord(stored);
            entry.setValue(stored.found().offset() + 1);
          });
    }
  }

  @Override
  public void close() throws IOException {
    group.close();
  }

  /** Sends in call order, and stops at the first failure. */
  private final class Sender {
    private final Producer producer;
    private final HandleListener listener;
    private final Deque<PendingSend> pendingSends = new ArrayDeque<>();
    long messageCount;
    long timerCount;

    Sender(Producer producer, HandleListener listener) {
      this.producer = producer;
      this.listener = listener;
    }

    void sendRecord(StoredRecord stored) throws IOException {
      if (!filter.test(stored)) {
        return;
      }
      TopicMetadata topic = stored.location().topic();
      ByteBuf record = stored.getRecord();
      // The topic may have another id here, which would make a consumer skip the retry.
      Map<String, String> properties = new LinkedHashMap<>(MessageRecord.getProperties(record, 0));
      properties.remove(OriginTopic.PROPERTY);
      long deliverAtMs =
          stored.found().state() == MessageState.VISIBLE
              ? MessageRecord.NOT_DELAYED
              : MessageRecord.getDeliverAtMs(record, 0);
      Message message =
          Message.builder(topic.name())
              .queue(stored.location().queue())
              .key(MessageRecord.getKey(record, 0))
              .tag(MessageRecord.getTag(record, 0))
              .properties(properties)
              .body(MessageRecord.getBody(record, 0))
              .deliverAt(Instant.ofEpochMilli(deliverAtMs))
              .build();
      if (deliverAtMs == MessageRecord.NOT_DELAYED && !MessageRecord.getKey(record, 0).isEmpty()) {
        keyListener.accept(new TopicKey(topic.name(), MessageRecord.getKey(record, 0)));
      }
      awaitSends(MAX_PENDING_SENDS);
      pendingSends.add(
          new PendingSend(
              new StoredMessage(stored.id(), deliverAtMs), producer.sendAsync(message)));
    }

    /** Also consumes the completed sends, so that no send follows a known failure. */
    void awaitSends(int maxPendingCount) throws IOException {
      while (pendingSends.size() > maxPendingCount
          || (!pendingSends.isEmpty() && pendingSends.element().result().isDone())) {
        PendingSend send = pendingSends.remove();
        SendResult result = awaitResult(send);
        String oldHandle = send.original().getTimerHandle().orElse(null);
        if (oldHandle == null) {
          messageCount++;
        } else {
          timerCount++;
          listener.onHandleReplaced(oldHandle, result.getTimerHandle().orElseThrow());
        }
      }
    }

    private SendResult awaitResult(PendingSend send) throws IOException {
      try {
        return send.result().join();
      } catch (CompletionException e) {
        throw new IOException(
            "message %s was not stored after %d others: %s; repeat the command, which sends those again"
                .formatted(
                    send.original().getMessageId(),
                    messageCount + timerCount,
                    Objects.requireNonNull(e.getCause()).getMessage()),
            e);
      }
    }
  }
}
