package io.pomelo.grpc.session;

import apache.rocketmq.v2.ClientType;
import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.HeartbeatResponse;
import apache.rocketmq.v2.MessagingServiceGrpc;
import apache.rocketmq.v2.NotifyClientTerminationResponse;
import apache.rocketmq.v2.Resource;
import apache.rocketmq.v2.Settings;
import apache.rocketmq.v2.TelemetryCommand;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.grpc.transport.CallDispatcher;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcCall;
import io.pomelo.grpc.transport.GrpcClient;
import io.pomelo.grpc.transport.Statuses;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the settings on each client's telemetry stream, which also carries its transaction
 * checks. It ends the streams of a client that has ended, because the Java client's close() can
 * reopen a stream, and then waits for it without a timeout.
 */
public final class TelemetryService {
  /** Follows the telemetry streams of producers. */
  public interface ProducerListener {
    /** Reports the topics that a producer has announced. It can repeat that on one stream. */
    void addProducer(GrpcCall<TelemetryCommand> stream, List<String> topics);

    void removeProducer(GrpcCall<TelemetryCommand> stream);
  }

  private static final int MAX_SETTINGS_BYTES = 256 << 10;

  private static final Duration STREAM_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final Gateway gateway;
  private final ProducerListener producers;
  private final Map<GrpcCall<TelemetryCommand>, GrpcClient> clientsByStream = new HashMap<>();
  private final PeriodicTask streamCheck;

  public TelemetryService(Gateway gateway, ProducerListener producers) {
    this.gateway = gateway;
    this.producers = producers;
    streamCheck = new PeriodicTask(gateway.getRuntime(), STREAM_CHECK_INTERVAL, this::checkStreams);
  }

  public void registerHandlers(CallDispatcher dispatcher) {
    dispatcher.registerStreamHandler(
        MessagingServiceGrpc.getTelemetryMethod(), this::handleCommand);
    dispatcher.registerHandler(
        MessagingServiceGrpc.getHeartbeatMethod(),
        (_, _) ->
            CompletableFuture.completedFuture(
                HeartbeatResponse.newBuilder().setStatus(Statuses.OK).build()));
    dispatcher.registerHandler(
        MessagingServiceGrpc.getNotifyClientTerminationMethod(),
        (call, _) -> {
          call.getClient().markTerminated();
          return CompletableFuture.completedFuture(
              NotifyClientTerminationResponse.newBuilder().setStatus(Statuses.OK).build());
        });
  }

  /** Makes clients open new streams. */
  public void closeStreams() {
    List.copyOf(clientsByStream.keySet()).forEach(GrpcCall::finishCall);
  }

  private boolean checkStreams() {
    closeAbandonedStreams();

    return !clientsByStream.isEmpty();
  }

  private void closeAbandonedStreams() {
    clientsByStream.entrySet().stream()
        .filter(entry -> entry.getValue().hasEnded())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(GrpcCall::finishCall);
  }

  private CompletableFuture<?> handleCommand(
      GrpcCall<TelemetryCommand> stream, TelemetryCommand command) {
    if (!command.hasSettings()) {
      // The other commands answer requests that a node never sends.
      return CompletableFuture.allOf();
    }
    stream.getConnection().chargeRequest();
    Settings settings = command.getSettings();
    Limits.checkLimit(
        "size of the settings", settings.getSerializedSize(), MAX_SETTINGS_BYTES, "bytes");
    if (!stream.getConnection().isWritable()) {
      throw new CallException(
          Code.TOO_MANY_REQUESTS, "the client has not read its earlier responses");
    }
    if (clientsByStream.put(stream, stream.getClient()) == null) {
      streamCheck.ensureScheduled();
      stream.setEndListener(
          () -> {
            clientsByStream.remove(stream);

            producers.removeProducer(stream);
          });
    }
    if (settings.hasPublishing()) {
      producers.addProducer(
          stream,
          settings.getPublishing().getTopicsList().stream()
              .filter(
                  topic ->
                      gateway
                          .getNamespaces()
                          .isPermitted(stream.getNamespace(topic), topic.getName()))
              .map(Resource::getName)
              .toList());
      sendSettings(stream, ClientSettings.createForProducer(settings));
      return CompletableFuture.allOf();
    }
    Limits.checkName("consumer group", settings.getSubscription().getGroup().getName());
    // The group may have just been configured, so a cached copy may be too old.
    // A Java client that is starting never reopens a stream, so a timeout must not end this one.
    return stream
        .retryUntilDeadline(gateway::loadLatestMetadata)
        .thenApply(metadata -> readGroupSettings(metadata, settings))
        .thenAccept(group -> sendConsumerSettings(stream, settings, group));
  }

  /**
   * A FIFO push consumer gets one attempt, so that it reports each failure instead of retrying a
   * message that it may no longer hold.
   */
  private static void sendConsumerSettings(
      GrpcCall<TelemetryCommand> stream, Settings request, GroupSettings group) {
    int maxAttempts = isFifoPush(request, group) ? 1 : group.maxAttempts();
    sendSettings(stream, ClientSettings.createForConsumer(request, group, maxAttempts));
  }

  private static void sendSettings(GrpcCall<TelemetryCommand> stream, Settings settings) {
    stream.sendResponse(
        TelemetryCommand.newBuilder().setStatus(Statuses.OK).setSettings(settings).build());
  }

  private static GroupSettings readGroupSettings(ClusterMetadata metadata, Settings request) {
    return GroupSettings.read(metadata, request.getSubscription().getGroup().getName());
  }

  private static boolean isFifoPush(Settings request, GroupSettings group) {
    return group.isFifo() && request.getClientType() == ClientType.PUSH_CONSUMER;
  }
}
