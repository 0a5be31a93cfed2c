package io.pomelo.client.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ClusterAdmin;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.CredentialAdmin;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.MessageAdmin;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.ReachableGroups;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.ControllerOperations;
import io.pomelo.client.cluster.ControllerRequests;
import io.pomelo.client.cluster.ControllerRequests.AppliedChange;
import io.pomelo.client.inspection.ClusterConsumerGroupAdmin;
import io.pomelo.client.inspection.ClusterDeadLetterAdmin;
import io.pomelo.client.inspection.ClusterMessageAdmin;
import io.pomelo.client.inspection.ClusterReachableGroups;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.inspection.TransactionListing;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.transaction.TransactionDecider;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.AlterTopicRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeStatusRequest;
import io.pomelo.protocol.operation.OperationStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends topic changes to the controller, and the other requests to broker groups and nodes. */
public final class ClusterAdminClient implements AdminClient {
  private final ClusterClient cluster;
  private final Duration timeout;
  private final ControllerRequests controller;
  private final TransactionDecider decider;

  public ClusterAdminClient(ClusterClient cluster) {
    this.cluster = cluster;
    timeout = cluster.getRequestTimeout();
    controller = new ControllerRequests(cluster);
    decider = new TransactionDecider(cluster);
  }

  @Override
  public TopicMetadata createTopic(String name, int queueCount, TopicSettings settings) {
    return runBlocking(() -> createTopicAsync(name, queueCount, settings));
  }

  @Override
  public CompletableFuture<TopicMetadata> createTopicAsync(
      String name, int queueCount, TopicSettings settings) {
    return controller
        .applyChange(
            FrameType.CREATE_TOPIC,
            operationId ->
                new CreateTopicRequest(
                    operationId,
                    name,
                    queueCount,
                    toNewConfig(toAlterRequest(operationId, name, settings))))
        .thenApply(change -> getChangedTopic(change, name, settings));
  }

  @Override
  public TopicMetadata alterTopic(String name, TopicSettings settings) {
    return runBlocking(() -> alterTopicAsync(name, settings));
  }

  @Override
  public CompletableFuture<TopicMetadata> alterTopicAsync(String name, TopicSettings settings) {
    return controller
        .applyChange(
            FrameType.ALTER_TOPIC, operationId -> toAlterRequest(operationId, name, settings))
        .thenApply(change -> getChangedTopic(change, name, settings));
  }

  /** Throws what {@link #alterTopic} would for an invalid value. */
  public static void checkSettings(String name, TopicSettings settings) {
    var unused = toAlterRequest(new UUID(0, 0), name, settings);
  }

  @Override
  public void deleteTopic(String name) {
    runBlocking(() -> deleteTopicAsync(name));
  }

  @Override
  public CompletableFuture<Void> deleteTopicAsync(String name) {
    // An attempt may arrive after the call has failed, and after the name has been created again.
    return controller
        .changeTopic(
            FrameType.DELETE_TOPIC,
            name,
            (operationId, topic) ->
                new DeleteTopicRequest(
                    operationId,
                    name,
                    topic.map(TopicMetadata::topicId).orElse(DeleteTopicRequest.NO_TOPIC)))
        .thenAccept(change -> {});
  }

  @Override
  public void changeTopicAttributes(String name, Map<String, String> changes) {
    runBlocking(() -> changeTopicAttributesAsync(name, changes));
  }

  @Override
  public CompletableFuture<Void> changeTopicAttributesAsync(
      String name, Map<String, String> changes) {
    return controller
        .changeMetadata(
            FrameType.ALTER_TOPIC,
            operationId -> AlterTopicRequest.ofAttributes(operationId, name, changes))
        .thenAccept(metadata -> {});
  }

  @Override
  public ClusterMetadata describeCluster() {
    return runBlocking(this::describeClusterAsync);
  }

  @Override
  public CompletableFuture<ClusterMetadata> describeClusterAsync() {
    return cluster.submitOperation(
        callback -> cluster.getMetadataCache().loadLatest(timeout, callback));
  }

  @Override
  public TopicMetadata describeTopic(String name) {
    return runBlocking(() -> describeTopicAsync(name));
  }

  @Override
  public CompletableFuture<TopicMetadata> describeTopicAsync(String name) {
    return cluster
        .<ClusterMetadata>submitOperation(
            callback -> cluster.getMetadataCache().loadLatest(List.of(name), timeout, callback))
        .thenApply(metadata -> metadata.getTopic(name));
  }

  @Override
  public NodeStatus getNodeStatus(int nodeId) {
    return runBlocking(() -> getNodeStatusAsync(nodeId));
  }

  @Override
  public CompletableFuture<NodeStatus> getNodeStatusAsync(int nodeId) {
    Call<NodeStatus> call =
        new Call<>(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false), NodeStatus::decode);
    return cluster.submitOperation(
        callback ->
            cluster
                .getMetadataCache()
                .loadMetadata(
                    metadata -> metadata.findNode(nodeId) != null,
                    timeout,
                    Callback.of(
                        metadata ->
                            cluster.getConnections().sendRequest(nodeId, call, timeout, callback),
                        callback::onFailure)));
  }

  @Override
  public ConsumerGroupAdmin getConsumerGroups() {
    return new ClusterConsumerGroupAdmin(cluster);
  }

  @Override
  public MessageAdmin getMessages() {
    return new ClusterMessageAdmin(cluster);
  }

  @Override
  public CompletableFuture<ReachableGroups> findReachableGroupsAsync() {
    return ClusterReachableGroups.probeGroups(cluster);
  }

  @Override
  public DeadLetterAdmin getDeadLetters() {
    return new ClusterDeadLetterAdmin(cluster);
  }

  @Override
  public List<OperationStatus> listOperations() {
    return ClientFuture.runBlocking(cluster.getRuntime(), this::listOperationsAsync);
  }

  @Override
  public CompletableFuture<List<OperationStatus>> listOperationsAsync() {
    return new ControllerOperations(cluster).listRunningOperations();
  }

  @Override
  public GrowthAdmin getGrowth() {
    return new ClusterGrowthAdmin(cluster);
  }

  @Override
  public ClusterAdmin getCluster() {
    return new ControllerClusterAdmin(cluster);
  }

  @Override
  public CredentialAdmin getCredentials() {
    return new ClusterCredentialAdmin(cluster);
  }

  @Override
  public List<OpenTransaction> listTransactions(Predicate<OpenTransaction> filter, int maxCount) {
    return runBlocking(() -> listTransactionsAsync(filter, maxCount));
  }

  @Override
  public CompletableFuture<List<OpenTransaction>> listTransactionsAsync(
      Predicate<OpenTransaction> filter, int maxCount) {
    return new TransactionListing(new LeaderRequests(cluster), filter, maxCount).listTransactions();
  }

  @Override
  public void commitTransaction(String transactionId) {
    runBlocking(() -> commitTransactionAsync(transactionId));
  }

  @Override
  public CompletableFuture<Void> commitTransactionAsync(String transactionId) {
    return decider.decideTransaction(transactionId, true);
  }

  @Override
  public void rollbackTransaction(String transactionId) {
    runBlocking(() -> rollbackTransactionAsync(transactionId));
  }

  @Override
  public CompletableFuture<Void> rollbackTransactionAsync(String transactionId) {
    return decider.decideTransaction(transactionId, false);
  }

  private static AlterTopicRequest toAlterRequest(
      UUID operationId, String name, TopicSettings settings) {
    return new AlterTopicRequest(
            operationId,
            name,
            toMillis(settings.retention()),
            settings.transactionOrder(),
            settings.retentionBytes(),
            settings.backlogQuotaBytes(),
            settings.backlogPolicy(),
            toMillis(settings.transactionTimeout()))
        .withMinRetentionMs(toMillis(settings.minRetention()));
  }

  /** The default retention rises to the {@code min-retention}. */
  private static TopicConfig toNewConfig(AlterTopicRequest settings) {
    long retentionMs =
        Math.max(
            TopicConfig.DEFAULT.retentionMs(),
            Objects.requireNonNullElse(settings.minRetentionMs(), 0L));
    return settings.overrideSettings(
        new TopicConfig(retentionMs, TopicConfig.DEFAULT.transactionOrder()));
  }

  private static TopicMetadata getChangedTopic(
      AppliedChange change, String name, TopicSettings settings) {
    TopicMetadata topic = change.metadata().findTopic(name);
    if (topic == null) {
      throw new PomeloException(
          ErrorCode.TOPIC_NOT_FOUND,
          "the change was applied, but a later one has deleted topic '" + name + "'");
    }
    // A controller of release 0.3.0 applies a request without its min-retention.
    if (topic.version() <= change.version()
        && Objects.requireNonNullElse(toMillis(settings.minRetention()), 0L) > 0
        && topic.config().minRetentionMs() == 0) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST,
          "topic '"
              + topic.name()
              + "' has the other settings, but no min-retention; finish the upgrade with 'pomelo cluster finalize-upgrade', and set it with 'pomelo topic alter'");
    }
    return topic;
  }

  private static @Nullable Long toMillis(@Nullable Duration duration) {
    return duration == null ? null : TimeUnit.MILLISECONDS.convert(duration);
  }

  private <T> T runBlocking(Supplier<CompletableFuture<T>> operation) {
    return ClientFuture.runBlocking(cluster.getRuntime(), operation);
  }
}
