package io.pomelo.grpc.producer;

import static java.nio.charset.StandardCharsets.UTF_8;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.EndTransactionRequest;
import apache.rocketmq.v2.EndTransactionResponse;
import apache.rocketmq.v2.MessagingServiceGrpc;
import apache.rocketmq.v2.RecoverOrphanedTransactionCommand;
import apache.rocketmq.v2.TelemetryCommand;
import apache.rocketmq.v2.TransactionResolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendResult;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.inspection.ClusterMessageAdmin;
import io.pomelo.client.producer.SendDeadline;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.ConcurrencyLimit;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.CheckRelay;
import io.pomelo.connector.producer.ProducerGroups;
import io.pomelo.grpc.message.ProtobufMessages;
import io.pomelo.grpc.producer.CheckStreamElection.Candidate;
import io.pomelo.grpc.session.TelemetryService;
import io.pomelo.grpc.transport.CallDispatcher;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcCall;
import io.pomelo.grpc.transport.GrpcConnection;
import io.pomelo.grpc.transport.Statuses;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Relays half messages, decisions and checks. The API has no producer groups, so the producers of a
 * topic form one, which the node joins while any of them has a telemetry stream here.
 */
public final class GrpcTransactionService implements TelemetryService.ProducerListener {
  private static final String GROUP_PREFIX = "%GRPC%";
  private static final int MAX_TOPICS = 1024;
  private static final Duration IDLE_CHECK_INTERVAL = Duration.ofSeconds(5);

  private final class TopicProducers {
    final String topic;
    final Set<GrpcCall<TelemetryCommand>> streams = new HashSet<>();

    /**
     * The streams whose client has sent a half message or a decision, and therefore has a checker.
     */
    final Set<GrpcCall<TelemetryCommand>> checkerStreams = new HashSet<>();

    TopicProducers(String topic) {
      this.topic = topic;
      groups.joinGroup(getProducerGroup(topic), _ -> !listReceivers(0).isEmpty());
    }

    /**
     * Returns the elected streams with a known checker, or else all elected ones. A client's half
     * messages may use only its other streams. Node.js ends its stream if {@code checkBytes} exceed
     * its limit.
     */
    List<GrpcCall<TelemetryCommand>> listReceivers(int checkBytes) {
      List<GrpcCall<TelemetryCommand>> elected =
          streams.stream()
              .filter(stream -> election.isElected(new Candidate(topic, stream)))
              .filter(
                  stream ->
                      checkBytes <= GrpcCall.MAX_NODE_JS_MESSAGE_BYTES || !stream.isFromNodeJs())
              .toList();
      List<GrpcCall<TelemetryCommand>> checkers =
          elected.stream().filter(checkerStreams::contains).toList();
      return checkers.isEmpty() ? elected : checkers;
    }
  }

  private final Gateway gateway;
  private final ClusterMessageAdmin messages;
  private final ProducerGroups groups;
  private final PeriodicTask idleCheck;
  private final CheckStreamElection election;

  /** Each read can return the largest body. */
  private final ConcurrencyLimit reads = new ConcurrencyLimit(4);

  private final Map<String, TopicProducers> producersByTopic = new HashMap<>();
  private final Map<GrpcConnection, Set<GrpcCall<TelemetryCommand>>> streamsByConnection =
      new HashMap<>();

  public GrpcTransactionService(Gateway gateway, ProducerOptions options) {
    this.gateway = gateway;
    messages = new ClusterMessageAdmin(gateway.getCluster());
    groups = new ProducerGroups(gateway, options, this::findHalfMessage);
    idleCheck =
        new PeriodicTask(gateway.getRuntime(), IDLE_CHECK_INTERVAL, this::closeIdleProducers);
    election = new CheckStreamElection(gateway, this::listCandidates);
  }

  /** Returns the response to LIST_GRPC_PRODUCERS. */
  public List<Long> listProducerHashes() {
    return election.listClientHashes();
  }

  private List<Candidate> listCandidates() {
    return producersByTopic.values().stream()
        .flatMap(
            producers ->
                producers.streams.stream().map(stream -> new Candidate(producers.topic, stream)))
        .toList();
  }

  public void registerHandlers(CallDispatcher dispatcher) {
    dispatcher.registerHandler(
        MessagingServiceGrpc.getEndTransactionMethod(), this::endTransaction);
  }

  /**
   * Returns the prefix and the topic. The end of a name that would be too long becomes its hash.
   */
  static String getProducerGroup(String topic) {
    String group = GROUP_PREFIX + topic;
    if (group.length() <= Limits.MAX_NAME_LENGTH) {
      return group;
    }
    String hash = HexFormat.of().toHexDigits(KeyHash.hashKey(topic.getBytes(UTF_8)));
    return group.substring(0, Limits.MAX_NAME_LENGTH - hash.length()) + hash;
  }

  @Override
  public void addProducer(GrpcCall<TelemetryCommand> stream, List<String> topics) {
    streamsByConnection.computeIfAbsent(stream.getConnection(), _ -> new HashSet<>()).add(stream);
    Principal principal = stream.getPrincipal();
    for (String topic : topics) {
      TopicNames.checkName(topic);
      if (principal.isPermitted(Privilege.PRODUCE, topic)
          && principal.isPermitted(Privilege.PRODUCER_GROUP, getProducerGroup(topic))
          && hasCapacityFor(topic)) {
        getProducers(topic).streams.add(stream);
      }
    }
  }

  @Override
  public void removeProducer(GrpcCall<TelemetryCommand> stream) {
    streamsByConnection.computeIfPresent(
        stream.getConnection(),
        (_, streams) -> streams.remove(stream) && streams.isEmpty() ? null : streams);
    for (TopicProducers producers : producersByTopic.values()) {
      producers.streams.remove(stream);
      producers.checkerStreams.remove(stream);
    }
    closeIdleProducers();
  }

  CompletableFuture<SendResult> prepareMessage(
      GrpcCall<?> call, Message message, SendDeadline deadline) {
    String topic = message.getTopic();
    call.getPrincipal().checkPermission(Privilege.PRODUCER_GROUP, getProducerGroup(topic));
    if (!hasCapacityFor(topic)) {
      throw new CallException(
          Code.TOO_MANY_REQUESTS,
          "the node already serves the producers of " + MAX_TOPICS + " topics");
    }
    registerChecker(call, getProducers(topic));
    return groups.prepareMessage(getProducerGroup(topic), message, deadline);
  }

  /** A client announces a topic that it was not started with only minutes later. */
  private void registerChecker(GrpcCall<?> call, TopicProducers producers) {
    for (GrpcCall<TelemetryCommand> stream :
        streamsByConnection.getOrDefault(call.getConnection(), Set.of())) {
      if (!producers.checkerStreams.contains(stream)
          && stream.getClientId().equals(call.getClientId())) {
        producers.streams.add(stream);
        producers.checkerStreams.add(stream);
      }
    }
  }

  private boolean hasCapacityFor(String topic) {
    return producersByTopic.size() < MAX_TOPICS || producersByTopic.containsKey(topic);
  }

  private TopicProducers getProducers(String topic) {
    idleCheck.ensureScheduled();
    election.startElections();
    return producersByTopic.computeIfAbsent(topic, TopicProducers::new);
  }

  /** A closing producer completes its sends. */
  private boolean closeIdleProducers() {
    producersByTopic
        .values()
        .removeIf(
            producers -> {
              if (producers.streams.isEmpty()) {
                groups.leaveGroup(getProducerGroup(producers.topic));
              }
              return producers.streams.isEmpty();
            });
    return !producersByTopic.isEmpty();
  }

  private CompletableFuture<EndTransactionResponse> endTransaction(
      GrpcCall<?> call, EndTransactionRequest request) {
    String topic = request.getTopic().getName();
    TopicNames.checkName(topic);
    call.getPrincipal().checkPermission(Privilege.PRODUCER_GROUP, getProducerGroup(topic));
    MessageId transactionId = MessageId.tryParse(request.getTransactionId());
    if (transactionId == null) {
      throw new CallException(
          Code.INVALID_TRANSACTION_ID,
          "transaction_id '" + request.getTransactionId() + "' was not returned by a send");
    }
    boolean isCommit = request.getResolution() == TransactionResolution.COMMIT;
    if (!isCommit && request.getResolution() != TransactionResolution.ROLLBACK) {
      throw new CallException(
          Code.BAD_REQUEST,
          "resolution is " + request.getResolution() + ", not COMMIT or ROLLBACK");
    }
    TopicProducers producers = producersByTopic.get(topic);
    // A check contains the body, so a credential that may only decide gets none.
    if (producers != null && call.getPrincipal().isPermitted(Privilege.PRODUCE, topic)) {
      registerChecker(call, producers);
    }
    return groups
        .relayDecision(
            getProducerGroup(topic),
            transactionId,
            isCommit ? TransactionState.COMMITTED : TransactionState.ROLLED_BACK)
        .thenApply(_ -> EndTransactionResponse.newBuilder().setStatus(Statuses.OK).build());
  }

  private CompletableFuture<Optional<CheckRelay.HalfMessage>> findHalfMessage(
      OpenTransaction check) {
    return reads
        .submitOperation(
            () ->
                gateway
                    .loadMetadata()
                    .thenCompose(
                        metadata -> messages.getMessageAsync(metadata, check.transactionId())))
        .thenApply(
            details -> {
              if (details.state() != MessageState.HALF) {
                return Optional.empty();
              }
              RocketMqMessage message =
                  RocketMqMessage.fromNative(
                      details::messageId,
                      details.key(),
                      details.tag(),
                      details.properties(),
                      details.createdAtMs(),
                      details.body());
              return Optional.of(
                  new CheckRelay.HalfMessage(
                      message, /* isShareable= */ true, () -> sendCheck(details, message)));
            });
  }

  /**
   * Returns whether to wait for an answer. A producer without a checker ignores a check, and its
   * settings do not show that. Until a checker is known, all producers therefore get the check.
   */
  private boolean sendCheck(MessageDetails half, RocketMqMessage message) {
    TopicProducers producers = producersByTopic.get(half.topic());
    if (producers == null) {
      return false;
    }
    TelemetryCommand command =
        TelemetryCommand.newBuilder()
            .setStatus(Statuses.OK)
            .setRecoverOrphanedTransactionCommand(
                RecoverOrphanedTransactionCommand.newBuilder()
                    .setTransactionId(half.messageId())
                    .setMessage(
                        ProtobufMessages.toProtobuf(
                            message, half.topic(), half.createdAtMs(), half.deliverAtMs())))
            .build();
    List<GrpcCall<TelemetryCommand>> streams =
        new ArrayList<>(producers.listReceivers(command.getSerializedSize()));
    Collections.shuffle(streams, gateway.getRuntime().getRandom());
    Set<String> askedClientIds = new HashSet<>();
    for (GrpcCall<TelemetryCommand> stream : streams) {
      GrpcConnection connection = stream.getConnection();
      if (connection.isWritable()
          && (askedClientIds.isEmpty()
              || connection.hasResponseCapacity(command.getSerializedSize()))
          && askedClientIds.add(stream.getClientId())) {
        stream.sendResponse(command);
        if (producers.checkerStreams.contains(stream)) {
          return true;
        }
      }
    }
    return false;
  }
}
