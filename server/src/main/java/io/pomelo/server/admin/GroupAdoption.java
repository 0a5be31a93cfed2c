package io.pomelo.server.admin;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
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
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends the cluster what a group that it has given up still owes to consumers. Its messages are
 * only read, so an interrupted adoption can be repeated, which duplicates no listed timer. See
 * journal/group-adoption.md.
 */
public final class GroupAdoption implements Closeable {
  private static final int MAX_PENDING_SENDS = 4096;

  /** A transaction without a decision, and its first message. */
  public record UndecidedTransaction(String transactionId, String topic, String key) {}

  /** The counts of sent messages and timers, and the topics that the cluster lacked. */
  public record Result(
      long messageCount, long timerCount, List<String> createdTopics, List<Omission> omissions) {}

  /**
   * Something that was not sent, or whose acknowledged outcome does not hold in the cluster.
   *
   * @param id a message id, a timer handle, a range of offsets, or a description of several timers
   */
  public record Omission(String id, String topic, String key, String cause) {}

  /**
   * What the cluster shares with a fenced group.
   *
   * @param forkPosition the end of the shared log
   * @param metadataVersion that of the shared metadata, or -1
   * @param isAbandoned selects the fenced groups that the operator has given up
   */
  record SharedState(long forkPosition, long metadataVersion, IntPredicate isAbandoned) {
    /** The source of a queue's history has been restored, which is why the group is adopted. */
    static final SharedState NONE = new SharedState(-1, -1, _ -> true);

    boolean isFenced() {
      return forkPosition >= 0;
    }
  }

  /** An order key of a topic. */
  public record TopicKey(String topic, String key) {}

  /** Learns of each stored timer. */
  public interface HandleListener {
    void onHandleReplaced(String oldHandle, String newHandle) throws IOException;

    /** Returns the new or old handle that an earlier run has passed with {@code handle}. */
    default @Nullable String findOtherHandle(String handle) {
      return null;
    }
  }

  private record PendingSend(StoredMessage original, CompletableFuture<SendResult> result) {}

  private final ExcludedGroup group;
  private final PomeloClient client;
  private final NodeConnector connector;

  private final ClusterRecords records;
  private final SharedState shared;
  private @Nullable OffsetRanges ranges;

  private Consumer<TopicKey> keyListener = _ -> {};
  private Consumer<MessageId> visibleRecordListener = _ -> {};

  /** In log order, which is each key's order. They have no bodies. */
  private final List<StoredRecord> heldMessages = new ArrayList<>();

  /** The held messages that the cluster has too. */
  private final List<StoredRecord> sharedHeldMessages = new ArrayList<>();

  private final Map<Long, UndecidedTransaction> transactionsByPosition = new LinkedHashMap<>();

  /** Changes nothing. Takes {@code group}, and closes it in {@link #close}. */
  GroupAdoption(
      ExcludedGroup group,
      PomeloClient client,
      NodeConnector connector,
      ClusterRecords records,
      SharedState shared)
      throws IOException {
    this.connector = connector;
    this.group = group;
    this.client = client;
    this.records = records;
    this.shared = shared;
    records.addSubscriptions(group.getGroupId(), group.getContents().subscriptions());
    loadTransactions();
  }

  private void loadTransactions() throws IOException {
    heldMessages.clear();
    sharedHeldMessages.clear();
    transactionsByPosition.clear();
    group.readHeldMessages(
        held ->
            (records.hasRecord(held, group.getGroupId()) ? sharedHeldMessages : heldMessages)
                .add(held));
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
    ExcludedGroup group = connected.getFirst();
    try {
      ClusterMetadata metadata = client.newAdminClient().describeCluster();
      if (!metadata.getClusterId().equals(group.getClusterId())) {
        throw NodeReplacement.newRefusal(
            "the group belongs to cluster %s, not to %s"
                .formatted(group.getClusterId(), metadata.getClusterId()));
      }
      if (group.isPartOf(metadata)) {
        throw NodeReplacement.newRefusal("the group is part of the cluster");
      }
      ClusterRecords records = new ClusterRecords(client.newAdminClient(), connector);
      return new GroupAdoption(group, client, connector, records, SharedState.NONE);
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

  /** {@code listener} learns of each visible message that is read, whether it is sent or not. */
  void setVisibleRecordListener(Consumer<MessageId> listener) {
    visibleRecordListener = listener;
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
    OffsetRanges selected = selectRanges();
    checkDecisions(committedIds, rolledBackIds);
    AdoptedTopics topics = new AdoptedTopics(shared);
    topics.createMissing(group, client.newAdminClient(), connector);
    try (Producer producer = client.newProducer();
        Sender sender = new Sender(producer, listener, topics)) {
      sender.omissions.addAll(selected.listOmissions());
      if (!shared.isFenced()) {
        sender.omissions.addAll(
            MovedOutcomes.repeatCancellations(group, records, client.newAdminClient(), producer));
      }
      for (StoredRecord held : sharedHeldMessages) {
        sender.repeatCommit(held);
      }
      selected.readMessages(sender::sendRecord);
      for (StoredRecord held : heldMessages) {
        if (held.found().state() != MessageState.HALF
            || committedIds.contains(getTransactionId(held))) {
          group.readHeldBody(held, sender::sendRecord);
        }
      }
      group.readTimers(sender::sendRecord);
      // The group still fires timers.
      selected.readMessages(sender::sendRecord);
      sender.awaitSends(0);
      group.checkUnchanged(/* excludes= */ false);
      sender.uncertainCountsByTopic.forEach(
          (topic, count) ->
              sender.omissions.add(
                  new Omission(
                      count + " moved timers",
                      topic,
                      "",
                      "they were sent because the cluster lacks them; if it has had one and cancelled it, cancel its new handle too")));
      return new Result(
          sender.messageCount, sender.timerCount, topics.listCreatedNames(), sender.omissions);
    }
  }

  /** Makes the group refuse clients, and fails unless all that is to be sent can be read. */
  OffsetRanges selectRanges() throws IOException {
    if (ranges == null) {
      group.excludeGroup();
      loadTransactions();
      ranges = new OffsetRanges(group, shared.forkPosition(), shared.isAbandoned());
    }
    return ranges;
  }

  private String getTransactionId(StoredRecord half) {
    return Objects.requireNonNull(transactionsByPosition.get(half.found().transactionPosition()))
        .transactionId();
  }

  @Override
  public void close() throws IOException {
    group.close();
  }

  /** Sends in call order, and stops at the first failure. */
  private final class Sender implements Closeable {
    private final Producer producer;
    private final HandleListener listener;
    private final Deque<PendingSend> pendingSends = new ArrayDeque<>();
    private final AdoptedTopics topics;

    /** A timer that fires in the group meanwhile is read twice. */
    private final Set<MessageId> visitedTimerIds = new HashSet<>();

    final List<Omission> omissions = new ArrayList<>();
    final Map<String, Long> uncertainCountsByTopic = new LinkedHashMap<>();
    long messageCount;
    long timerCount;

    Sender(Producer producer, HandleListener listener, AdoptedTopics topics) {
      this.producer = producer;
      this.topics = topics;
      this.listener = listener;
    }

    void sendRecord(StoredRecord stored) throws IOException {
      TopicMetadata topic = stored.location().topic();
      ByteBuf record = stored.getRecord();
      if (stored.found().state() == MessageState.VISIBLE) {
        visibleRecordListener.accept(stored.id());
      }
      if (records.hasRecord(stored, group.getGroupId())) {
        repeatCommit(stored);
        return;
      }
      String handle = stored.findTimerHandle();
      if (handle != null && (!visitedTimerIds.add(stored.id()) || wasSentEarlier(handle))) {
        return;
      }
      if (topics.isDeleted(topic)) {
        omissions.add(stored.toOmission("the topic was deleted after the failover"));
        return;
      }
      if (handle != null && records.mayHaveDeletedRecord(stored, group.getGroupId())) {
        uncertainCountsByTopic.merge(topic.name(), 1L, Long::sum);
      }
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

    /** A rejoin takes the commits from the log instead. */
    void repeatCommit(StoredRecord stored) throws IOException {
      if (!shared.isFenced() && !MovedOutcomes.tryRepeatCommit(stored, client.newAdminClient())) {
        omissions.add(
            stored.toOmission(
                "it was committed, and the cluster has rolled it back, cancelled it or expired it"));
      }
    }

    /** The cluster may have been restored since that run, or have failed over to the original. */
    private boolean wasSentEarlier(String handle) throws IOException {
      String other = listener.findOtherHandle(handle);
      StoredMessage copy = other == null ? null : StoredMessage.tryParseTimerHandle(other);
      return copy != null && records.hasSentRecord(copy.id());
    }

    /** Passes on the handles of the timers that are stored, so that a repetition skips them. */
    @Override
    public void close() throws IOException {
      for (PendingSend send : pendingSends) {
        SendResult result = send.result().exceptionally(_ -> null).join();
        if (result != null) {
          countSend(send, result);
        }
      }
    }

    /** Also consumes the completed sends, so that no send follows a known failure. */
    void awaitSends(int maxPendingCount) throws IOException {
      while (pendingSends.size() > maxPendingCount
          || (!pendingSends.isEmpty() && pendingSends.element().result().isDone())) {
        PendingSend send = pendingSends.remove();
        countSend(send, awaitResult(send));
      }
    }

    private void countSend(PendingSend send, SendResult result) throws IOException {
      String oldHandle = send.original().getTimerHandle().orElse(null);
      if (oldHandle == null) {
        messageCount++;
      } else {
        timerCount++;
        listener.onHandleReplaced(oldHandle, result.getTimerHandle().orElseThrow());
      }
    }

    private SendResult awaitResult(PendingSend send) throws IOException {
      try {
        return send.result().join();
      } catch (CompletionException e) {
        throw new IOException(
            "message %s was not stored after %d others: %s; repeat the command, which sends those again, except for the timers"
                .formatted(
                    send.original().getMessageId(),
                    messageCount + timerCount,
                    Objects.requireNonNull(e.getCause()).getMessage()),
            e);
      }
    }
  }
}
