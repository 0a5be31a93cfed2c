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
import io.pomelo.grpc.transport.CallDispatcher;
import io.pomelo.grpc.transport.CallException;
import io.pomelo.grpc.transport.GrpcCall;
import io.pomelo.grpc.transport.GrpcClient;
import io.pomelo.grpc.transport.Statuses;
import io.pomelo.protocol.Limits;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.settings.GroupSettings;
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
  private final UpgradeStatus upgrade;
  private final Map<GrpcCall<TelemetryCommand>, GrpcClient> clientsByStream = new HashMap<>();
  private final PeriodicTask streamCheck;

  public TelemetryService(Gateway gateway, ProducerListener producers, UpgradeStatus upgrade) {
    this.upgrade = upgrade;
    this.gateway = gateway;
    this.producers = producers;
    streamCheck =
        new PeriodicTask(gateway.getRuntime(), STREAM_CHECK_INTERVAL, this::closeAbandonedStreams);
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

  private boolean closeAbandonedStreams() {
    clientsByStream.entrySet().stream()
        .filter(entry -> entry.getValue().hasEnded())
        .map(Map.Entry::getKey)
        .toList()
        .forEach(GrpcCall::finishCall);
    return !clientsByStream.isEmpty();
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
    return createSettings(stream, settings)
        .thenAccept(
            answer ->
                stream.sendResponse(
                    TelemetryCommand.newBuilder()
                        .setStatus(Statuses.OK)
                        .setSettings(answer)
                        .build()));
  }

  private CompletableFuture<Settings> createSettings(
      GrpcCall<TelemetryCommand> stream, Settings settings) {
    if (settings.hasPublishing()) {
      producers.addProducer(
          stream,
          settings.getPublishing().getTopicsList().stream().map(Resource::getName).toList());
      return CompletableFuture.completedFuture(ClientSettings.createForProducer(settings));
    }
    String group = settings.getSubscription().getGroup().getName();
    Limits.checkName("consumer group", group);
    // A push consumer keeps the mode that it learns first, so a cached copy may be too old.
    return gateway
        .loadLatestMetadata()
        .thenApply(metadata -> GroupSettings.read(metadata, group))
        .thenCompose(
            groupSettings ->
                loadClientAttempts(settings, groupSettings)
                    .thenApply(
                        attempts ->
                            ClientSettings.createForConsumer(settings, groupSettings, attempts)));
  }

  /**
   * A FIFO push consumer gets one attempt, so that it reports each failure instead of retrying a
   * message that it may no longer hold. A node of release 0.2.0 would dead-letter that message.
   */
  private CompletableFuture<Integer> loadClientAttempts(Settings settings, GroupSettings group) {
    return group.isFifo() && settings.getClientType() == ClientType.PUSH_CONSUMER
        ? upgrade.loadIsComplete().thenApply(isComplete -> isComplete ? 1 : group.maxAttempts())
        : CompletableFuture.completedFuture(group.maxAttempts());
  }
}
