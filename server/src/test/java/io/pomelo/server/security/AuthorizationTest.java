package io.pomelo.server.security;

import static io.pomelo.protocol.ErrorCode.PERMISSION_DENIED;
import static io.pomelo.server.security.SecuredCluster.TIMEOUT;
import static io.pomelo.server.security.SecuredCluster.assertFailsWith;
import static io.pomelo.server.security.SecuredCluster.createMessage;
import static io.pomelo.server.security.SecuredCluster.parsePermissions;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.CancelResult;
import io.pomelo.client.Consumer;
import io.pomelo.client.Credentials;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.BeginLeaveRequest;
import io.pomelo.protocol.consumer.CommitProgressRequest;
import io.pomelo.protocol.consumer.DescribeQueuesRequest;
import io.pomelo.protocol.consumer.DescribeQueuesResponse;
import io.pomelo.protocol.consumer.EndKeyLeasesRequest;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.FindStartOffsetsRequest;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LeaveGroupRequest;
import io.pomelo.protocol.consumer.NarrowKeySearchRequest;
import io.pomelo.protocol.consumer.OpenStreamRequest;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.StreamClosed;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest;
import io.pomelo.protocol.consumer.UpdateStreamRequest;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.growth.CompleteHandoversRequest;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.growth.DescribeLoadRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.ListSubscriptionsRequest;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.ReportFailuresRequest;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SubscriptionPageRequest;
import io.pomelo.protocol.inspection.SuspendAssignmentsRequest;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ChangeCredentialRequest;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.operation.DescribeOperationsRequest;
import io.pomelo.protocol.producer.BatchLimit;
import io.pomelo.protocol.producer.CloseSessionRequest;
import io.pomelo.protocol.producer.LeaderTime;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.SendAttempt;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorizationTest {
  @TempDir static Path directory;
  private static SecuredCluster cluster;

  private final String topic = cluster.createTopic();
  private final String otherTopic = cluster.createTopic();

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new SecuredCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesOnlyTheDeniedMessagesOfABatch() throws Exception {
    Producer producer = cluster.openClientWith("produce=" + topic).newProducer();
    List<CompletableFuture<SendResult>> permitted = new ArrayList<>();
    List<CompletableFuture<SendResult>> denied = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      permitted.add(producer.sendAsync(createMessage(topic)));
      denied.add(producer.sendAsync(Message.builder(otherTopic).body(new byte[1]).build()));
    }

    for (int index = 0; index < 100; index++) {
      permitted.get(index).get();
      assertFailsWith(PERMISSION_DENIED, denied.get(index)::get);
    }
    assertThat(countMessages(topic)).isEqualTo(100);
    assertThat(countMessages(otherTopic)).isZero();
  }

  @Test
  void prefixCoversTopicsThatAreCreatedLater() {
    PomeloClient client = cluster.openClientWith("admin-topic=shop-*");
    Producer producer = client.newProducer();
    for (String name : List.of("shop-orders", "shop-payments")) {
      client.newAdminClient().createTopic(name, 1, TopicSettings.NONE);
      producer.send(createMessage(name));
    }
    client.newAdminClient().getGrowth().raiseQueueCount("shop-orders", 4);
    producer.send(createMessage("shop-orders"));

    assertFailsWith(
        PERMISSION_DENIED,
        () -> client.newAdminClient().createTopic("shop", 1, TopicSettings.NONE));
  }

  @Test
  void onlyItsProducerGroupOrAnAdministratorDecidesATransaction() throws IOException {
    TransactionProducer producer =
        cluster
            .openClientWith("produce=" + topic, "producer-group=checkout")
            .newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
    String firstId = producer.prepare(createMessage(topic)).getId();
    String secondId = producer.prepare(createMessage(topic)).getId();
    PomeloClient other = cluster.openClientWith("admin-topic=*", "producer-group=refunds");

    assertFailsWith(PERMISSION_DENIED, () -> other.newAdminClient().rollbackTransaction(firstId));
    assertFailsWith(
        PERMISSION_DENIED,
        () ->
            other
                .newTransactionProducer("checkout", _ -> TransactionState.ROLLED_BACK)
                .prepare(createMessage(topic)));
    assertFailsWith(
        PERMISSION_DENIED, () -> producer.prepare(createMessage(topic), createMessage(otherTopic)));

    cluster.openClientWith("producer-group=checkout").newAdminClient().commitTransaction(firstId);
    cluster.admin.commitTransaction(secondId);
    assertThat(countMessages(topic)).isEqualTo(2);
  }

  @Test
  void onlyAProducerOfItsTopicCancelsATimer() throws Exception {
    Producer producer = cluster.openClientWith("produce=" + topic).newProducer();
    Producer other = cluster.openClientWith("produce=" + otherTopic).newProducer();
    SendResult timer =
        producer.send(Message.builder(topic).body(new byte[1]).delay(Duration.ofHours(1)).build());
    String handle = timer.getTimerHandle().orElseThrow();

    assertFailsWith(PERMISSION_DENIED, () -> other.cancelTimer(handle));

    assertThat(cluster.admin.getMessages().getMessage(timer.getMessageId()).state())
        .isEqualTo(MessageState.SCHEDULED);
    assertThat(producer.cancelTimer(handle)).isEqualTo(CancelResult.CANCELLED);
  }

  @Test
  void consumerGroupIncludesItsRetryAndDeadLetterTopics() {
    PomeloClient client = cluster.openClientWith("consume=" + topic, "consumer-group=mail");
    cluster.openClient(cluster.adminCredentials).newProducer().send(createMessage(topic));
    try (Consumer _ =
        client
            .newConsumer("mail")
            .topics(topic)
            .unordered()
            .retryBackoff(Duration.ofMillis(1), Duration.ofMillis(1))
            .deadLetterAfter(2)
            .start(
                _ -> {
                  throw new IOException("expected failure");
                })) {
      await().atMost(TIMEOUT).ignoreExceptions().until(() -> countMessages("%DLQ%mail") == 1);
    }

    assertFailsWith(PERMISSION_DENIED, () -> client.newProducer().send(createMessage(topic)));
    assertFailsWith(PERMISSION_DENIED, () -> client.newAdminClient().deleteTopic("%DLQ%mail"));
    assertFailsWith(
        PERMISSION_DENIED,
        () -> client.newAdminClient().createTopic("%DLQ%mail", 1000, TopicSettings.NONE));
    assertFailsWith(
        PERMISSION_DENIED,
        () -> client.newConsumer("other").topics(topic).ordered().start(_ -> {}));
    assertFailsWith(
        PERMISSION_DENIED,
        () -> client.newConsumer("mail").topics(otherTopic).ordered().start(_ -> {}));
    assertFailsWith(
        PERMISSION_DENIED,
        () ->
            cluster
                .openClientWith("consume=" + topic, "consumer-group=other")
                .newReader()
                .topics("%DLQ%mail")
                .start(_ -> {}));
  }

  @Test
  void onlyTheAdministratorOfAGroupResolvesItsDeadLetters() {
    cluster.admin.createTopic("%DLQ%billing", 1, TopicSettings.NONE);
    PomeloClient member = cluster.openClientWith("consumer-group=billing");
    List<String> ids =
        List.of(member.newProducer().send(createMessage("%DLQ%billing")).getMessageId());
    DeadLetterAdmin denied = member.newAdminClient().getDeadLetters();
    DeadLetterAdmin permitted =
        cluster.openClientWith("admin-group=billing").newAdminClient().getDeadLetters();

    assertFailsWith(
        PERMISSION_DENIED, () -> denied.resolveDeadLetters("billing", ids, Resolution.DISCARD));
    assertThat(permitted.listDeadLetters("billing", MessageQuery.ALL, 10)).hasSize(1);
    permitted.resolveDeadLetters("billing", ids, Resolution.DISCARD);
    assertThat(permitted.listDeadLetters("billing", MessageQuery.ALL, 10)).isEmpty();
  }

  @Test
  void grantAndRevocationAffectOpenClients() {
    Credentials credentials = cluster.createCredential("consume=" + topic, "consumer-group=stock");
    PomeloClient client = cluster.openClient(credentials);
    Producer producer = client.newProducer();
    AtomicInteger receivedCount = new AtomicInteger();
    CompletableFuture<Void> termination =
        client
            .newConsumer("stock")
            .topics(topic)
            .ordered()
            .start(_ -> receivedCount.incrementAndGet())
            .getTermination();
    assertFailsWith(PERMISSION_DENIED, () -> producer.send(createMessage(topic)));

    cluster
        .admin
        .getCredentials()
        .grantPermissions(credentials.getName(), parsePermissions("produce=" + topic));
    producer.send(createMessage(topic));
    await().atMost(TIMEOUT).until(() -> receivedCount.get() == 1);
    cluster
        .admin
        .getCredentials()
        .revokePermissions(credentials.getName(), parsePermissions("consume=" + topic));
    producer.send(createMessage(topic));

    assertFailsWith(
        PERMISSION_DENIED, () -> termination.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    assertThat(receivedCount).hasValue(1);
  }

  @Test
  void refusesEveryRequestTypeOnResourcesOfOthers() throws IOException {
    HostPort leader = cluster.awaitLeader();
    Credentials neighbor =
        cluster.createCredential(
            "admin-topic=" + otherTopic, "admin-group=neighbor", "producer-group=neighbor");
    try (RawConnection owner = cluster.openConnection(leader, cluster.adminCredentials);
        RawConnection other = cluster.openConnection(leader, neighbor);
        RawConnection unprivileged = cluster.openConnection(leader, cluster.createCredential())) {
      Map<FrameType, Encodable> bodies =
          createRequests(openSession(owner), joinGroup(owner, "owner"));
      Set<FrameType> unrestrictedTypes =
          EnumSet.of(
              FrameType.GET_METADATA,
              FrameType.WATCH_METADATA,
              FrameType.EXCHANGE_COMMIT,
              FrameType.RELAY,
              FrameType.IDENTIFY_GROUP,
              FrameType.UPDATE_STREAM,
              FrameType.CLOSE_STREAM);
      Set<FrameType> itemizedTypes =
          EnumSet.of(
              FrameType.DECIDE_TRANSACTIONS,
              FrameType.CANCEL_TIMERS,
              FrameType.CANCEL_MOVED_TIMERS,
              FrameType.DECIDE_MOVED_TRANSACTIONS,
              FrameType.LOCATE_MESSAGE);

      for (FrameType type : EnumSet.complementOf(EnumSet.copyOf(unrestrictedTypes))) {
        Encodable body = bodies.getOrDefault(type, Encodable.EMPTY);
        assertThat(unprivileged.sendRequest(type, body))
            .as("%s", type)
            .isEqualTo(PERMISSION_DENIED);
        if (type == FrameType.GET_STANDBY_END) {
          // It names no resource, and every consumer needs it.
          assertThat(other.sendRequest(type, body)).isEqualTo(ErrorCode.NONE);
        } else if (!itemizedTypes.contains(type)) {
          assertThat(other.sendRequest(type, body)).as("%s", type).isEqualTo(PERMISSION_DENIED);
        }
      }
    }
  }

  @Test
  void locatingReturnsNoBytesOfAnotherTopic() throws IOException {
    // At the body's first byte, a header would name a readable queue and have text as its due time.
    byte[] body = "confidential".repeat(8).getBytes(UTF_8);
    ByteBuffer.wrap(body).putInt(8, getQueueId());
    SendResult result =
        cluster
            .openClient(cluster.adminCredentials)
            .newProducer()
            .send(Message.builder(otherTopic).body(body).build());
    long position = Objects.requireNonNull(MessageId.tryParse(result.getMessageId())).position();

    try (RawConnection other =
        cluster.openConnection(
            cluster.awaitLeader(), cluster.createCredential("consume=" + topic))) {
      assertThat(other.sendRequest(FrameType.LOCATE_MESSAGE, new LocateMessageRequest(position)))
          .isEqualTo(PERMISSION_DENIED);
      assertThat(
              other.sendRequest(
                  FrameType.LOCATE_MESSAGE,
                  new LocateMessageRequest(position + MessageRecord.HEADER_SIZE)))
          .isEqualTo(ErrorCode.MESSAGE_NOT_FOUND);
    }
  }

  @Test
  void streamThatPrecedesItsMembershipIsCheckedBeforeDelivery() throws IOException {
    HostPort leader = cluster.awaitLeader();
    cluster.openClient(cluster.adminCredentials).newProducer().send(createMessage(topic));
    try (RawConnection owner = cluster.openConnection(leader, cluster.adminCredentials);
        RawConnection other =
            cluster.openConnection(leader, cluster.createCredential("consumer-group=*"))) {
      long nextMembershipId = joinGroup(owner, "first") + 1;
      assertThat(
              other.sendRequest(
                  FrameType.OPEN_STREAM,
                  new OpenStreamRequest(1, FetchRequest.NO_MEMBERSHIP, 1000)))
          .isEqualTo(PERMISSION_DENIED);
      assertThat(
              other.sendRequest(
                  FrameType.OPEN_STREAM, new OpenStreamRequest(2, nextMembershipId, 1000)))
          .isEqualTo(ErrorCode.NONE);
      other.sendRequest(
          FrameType.UPDATE_STREAM,
          new UpdateStreamRequest(2, 0, List.of(), List.of(new StreamQueue(getQueueId(), 1, 0))));

      assertThat(joinGroup(owner, "second")).isEqualTo(nextMembershipId);

      while (Frames.getType(other.readFrame()) != FrameType.STREAM_CLOSED) {
        assertThat(other.getLastBody().toString(UTF_8)).doesNotContain("order-1");
      }
      assertThat(StreamClosed.decode(other.getLastBody()).errorCode()).isEqualTo(PERMISSION_DENIED);
    }
  }

  @Test
  void batchAboveABurstIsRefusedOnceWithItsLimit() throws IOException {
    HostPort leader = cluster.awaitLeader();
    Credentials credentials = cluster.createCredential("produce=" + topic);
    cluster
        .admin
        .getCredentials()
        .setQuotas(
            credentials.getName(),
            new Quotas(2, Quotas.UNCHANGED, Quotas.UNCHANGED, Quotas.UNCHANGED));
    try (RawConnection connection = cluster.openConnection(leader, credentials)) {
      long sessionId = openSession(connection);
      int queueId = getQueueId();
      Encodable batch =
          target -> {
            new ProduceBatch(sessionId, 0, 1, 0, 0, 3).encode(target);
            for (int index = 0; index < 3; index++) {
              new RecordContent("", "", Map.of(), new byte[1])
                  .writeRecord(target, queueId, 0, 0, 0);
            }
          };

      assertThat(connection.sendRequest(FrameType.PRODUCE, batch)).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(BatchLimit.parseMessage(ErrorResponse.decode(connection.getLastBody()).message()))
          .map(BatchLimit::messageCount)
          .contains(2);
      assertThat(connection.sendRequest(FrameType.PRODUCE, batch)).isEqualTo(ErrorCode.NONE);
    }
  }

  @Test
  void quotasLimitAllConnectionsOfOneCredential() throws IOException {
    HostPort leader = cluster.awaitLeader();
    Credentials credentials = cluster.createCredential("produce=" + topic);
    cluster
        .admin
        .getCredentials()
        .setQuotas(credentials.getName(), new Quotas(Quotas.UNCHANGED, 1, Quotas.UNCHANGED, 2));
    try (RawConnection first = cluster.openConnection(leader, credentials);
        RawConnection second = cluster.openConnection(leader, credentials);
        RawConnection third = new RawConnection(leader, cluster.configureTls());
        RawConnection unlimited = cluster.openConnection(leader, cluster.adminCredentials)) {
      assertThat(first.sendRequest(FrameType.PRODUCE, createBatch(openSession(first))))
          .isEqualTo(ErrorCode.NONE);
      assertThat(second.sendRequest(FrameType.PRODUCE, createBatch(openSession(second))))
          .isEqualTo(ErrorCode.OVERLOADED);
      assertThat(
              third.sendRequest(
                  FrameType.AUTHENTICATE,
                  new AuthenticateRequest(credentials.getName(), credentials.getSecret())))
          .isEqualTo(ErrorCode.OVERLOADED);
      assertThat(unlimited.sendRequest(FrameType.PRODUCE, createBatch(openSession(unlimited))))
          .isEqualTo(ErrorCode.NONE);
    }
  }

  /** Returns valid bodies that name {@link #topic} and the groups {@code owner}. */
  private Map<FrameType, Encodable> createRequests(long sessionId, long membershipId) {
    UUID operationId = UUID.randomUUID();
    int topicId = getTopic(topic).topicId();
    int queueId = getQueueId();
    SubscriptionId subscription = new SubscriptionId("owner", topicId);
    Map<FrameType, Encodable> bodies = new EnumMap<>(FrameType.class);
    bodies.put(FrameType.EXCHANGE_REGIONS, ExchangeRegionsRequest.QUERY);
    bodies.put(FrameType.GET_NODE_STATUS, new NodeStatusRequest(true));
    bodies.put(
        FrameType.CHANGE_CREDENTIAL,
        new ChangeCredentialRequest(
            operationId,
            ChangeCredentialRequest.Action.CREATE,
            "new",
            Secret.generateRandom(),
            List.of(),
            Quotas.NONE));
    bodies.put(
        FrameType.CREATE_TOPIC,
        new CreateTopicRequest(
            operationId,
            "%RETRY%owner",
            CreateTopicRequest.DEFAULT_QUEUE_COUNT,
            TopicConfig.DEFAULT));
    bodies.put(
        FrameType.ALTER_TOPIC,
        new AlterTopicRequest(operationId, topic, null, null, null, null, null, null));
    bodies.put(FrameType.DELETE_TOPIC, new DeleteTopicRequest(operationId, topic));
    bodies.put(FrameType.RAISE_QUEUE_COUNT, new RaiseQueueCountRequest(operationId, topic, 2));
    bodies.put(FrameType.OPEN_SESSION, new OpenSessionRequest(sessionId, 1, ""));
    bodies.put(FrameType.CLOSE_SESSION, new CloseSessionRequest(sessionId));
    bodies.put(FrameType.PRODUCE, createBatch(sessionId));
    bodies.put(FrameType.DESCRIBE_LOAD, new DescribeLoadRequest(DescribeLoadRequest.ALL_TOPICS, 1));
    bodies.put(FrameType.NARROW_KEY_SEARCH, new NarrowKeySearchRequest(queueId, 1, 0, 1));
    bodies.put(FrameType.GET_KEY_USAGE, target -> target.writeInt(MessageFilter.ANY));
    bodies.put(
        FrameType.PRODUCE_ATTEMPTS,
        target -> {
          bodies.get(FrameType.PRODUCE_BEFORE).encode(target);
          SendAttempt.writeTrailer(target, List.of(SendAttempt.ANONYMOUS));
        });
    bodies.put(
        FrameType.PRODUCE_BEFORE,
        target -> {
          new LeaderTime(0, 0).encode(target);
          createBatch(sessionId).encode(target);
        });
    bodies.put(FrameType.GRANT_CHECK_CREDITS, new GrantCheckCreditsRequest("owner", 1));
    bodies.put(FrameType.JOIN_GROUP, createJoin("owner"));
    bodies.put(FrameType.HEARTBEAT, new HeartbeatRequest(membershipId, 0));
    bodies.put(FrameType.COMMIT_PROGRESS, new CommitProgressRequest(membershipId, List.of()));
    bodies.put(FrameType.UPDATE_KEY_LEASES, new UpdateKeyLeasesRequest(membershipId, List.of()));
    bodies.put(FrameType.END_KEY_LEASES, new EndKeyLeasesRequest("owner", 1, List.of(), List.of()));
    bodies.put(FrameType.BEGIN_LEAVE, new BeginLeaveRequest(membershipId, List.of()));
    bodies.put(FrameType.LEAVE_GROUP, new LeaveGroupRequest(membershipId));
    bodies.put(FrameType.REPORT_FAILURES, new ReportFailuresRequest(membershipId, List.of()));
    bodies.put(
        FrameType.COMPLETE_HANDOVERS,
        new CompleteHandoversRequest(membershipId, 1, List.of(queueId)));
    bodies.put(FrameType.OPEN_STREAM, new OpenStreamRequest(1, membershipId, 1000));
    bodies.put(
        FrameType.FETCH,
        new FetchRequest(FetchRequest.NO_MEMBERSHIP, 0, queueId, 0, 1, KeyHash.NO_KEY, 1000));
    bodies.put(FrameType.DESCRIBE_QUEUES, new DescribeQueuesRequest(topicId, 0, ""));
    bodies.put(FrameType.FIND_START_OFFSETS, new FindStartOffsetsRequest(topicId, 0, 1));
    bodies.put(FrameType.DESCRIBE_HANDOVER, new DescribeHandoverRequest(0, "", List.of(queueId)));
    bodies.put(
        FrameType.FIND_MESSAGES,
        new FindMessagesRequest(
            FindMessagesRequest.Source.TRANSACTIONS,
            0,
            new MessageFilter(
                MessageFilter.ANY, KeyHash.NO_KEY, MessageFilter.ANY, 0, Long.MAX_VALUE),
            Cursor.START,
            1,
            1));
    bodies.put(FrameType.LIST_SUBSCRIPTIONS, new ListSubscriptionsRequest("", Cursor.START));
    bodies.put(
        FrameType.LIST_QUEUE_PROGRESS, new SubscriptionPageRequest(subscription, Cursor.START));
    bodies.put(FrameType.LIST_MEMBERS, new SubscriptionPageRequest(subscription, Cursor.START));
    bodies.put(
        FrameType.CHANGE_PROGRESS,
        new ChangeProgressRequest(
            subscription, false, ChangeProgressRequest.Action.RESET, List.of()));
    bodies.put(
        FrameType.SUSPEND_ASSIGNMENTS, new SuspendAssignmentsRequest(subscription, 1, false));
    bodies.put(FrameType.RESET_QUEUE, subscription);
    bodies.put(FrameType.GET_FENCING_TOKEN, subscription);
    bodies.put(FrameType.CHECK_ADDRESSEE, subscription);
    bodies.put(
        FrameType.CHECK_PROGRESS_CHANGE,
        new ChangeProgressRequest(
            subscription, false, ChangeProgressRequest.Action.ACKNOWLEDGE, List.of()));
    bodies.put(
        FrameType.MOVE_DEAD_LETTERS,
        new MoveDeadLettersRequest(operationId, "owner", false, 0, List.of()));
    bodies.put(
        FrameType.RESET_SUBSCRIPTION,
        new ResetSubscriptionRequest(operationId, "owner", topic, topicId, 0, List.of()));
    bodies.put(FrameType.DESCRIBE_OPERATIONS, new DescribeOperationsRequest(0, "owner"));
    bodies.put(FrameType.DELETE_SUBSCRIPTION, subscription);
    return bodies;
  }

  private Encodable createBatch(long sessionId) {
    int queueId = getQueueId();
    return target -> {
      new ProduceBatch(sessionId, 0, 1, 0, 0, 1).encode(target);
      new RecordContent("", "", Map.of(), new byte[1000]).writeRecord(target, queueId, 0, 0, 0);
    };
  }

  private static long openSession(RawConnection connection) throws IOException {
    assertThat(
            connection.sendRequest(
                FrameType.OPEN_SESSION,
                new OpenSessionRequest(OpenSessionRequest.NEW_SESSION, 0, "")))
        .isEqualTo(ErrorCode.NONE);
    return OpenSessionResponse.decode(connection.getLastBody()).sessionId();
  }

  private JoinGroupRequest createJoin(String consumerGroup) {
    return new JoinGroupRequest(
        consumerGroup,
        1,
        0,
        StartPosition.EARLIEST,
        List.of(new TopicSubscription(getTopic(topic).topicId(), List.of())));
  }

  private long joinGroup(RawConnection connection, String consumerGroup) throws IOException {
    assertThat(connection.sendRequest(FrameType.JOIN_GROUP, createJoin(consumerGroup)))
        .isEqualTo(ErrorCode.NONE);
    return AssignmentUpdate.decode(connection.getLastBody()).membershipId();
  }

  private int getQueueId() {
    return getTopic(topic).listQueues().getFirst().queueId();
  }

  private static TopicMetadata getTopic(String name) {
    return cluster.admin.describeCluster().getTopic(name);
  }

  private static long countMessages(String name) throws IOException {
    try (RawConnection connection =
        cluster.openConnection(cluster.awaitLeader(), cluster.adminCredentials)) {
      assertThat(
              connection.sendRequest(
                  FrameType.DESCRIBE_QUEUES,
                  new DescribeQueuesRequest(getTopic(name).topicId(), 0, "")))
          .isEqualTo(ErrorCode.NONE);
      return DescribeQueuesResponse.decode(connection.getLastBody()).queues().stream()
          .mapToLong(QueueDescription::endOffset)
          .sum();
    }
  }
}
