package io.pomelo.bench.chaos;

import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.workload.GrowthOperation;
import io.pomelo.client.AdminClient;
import io.pomelo.client.GrowthAdmin;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.server.support.Failures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs a growth operation that begins just before a fault, and must be complete after it. */
final class GrowthSteps implements AutoCloseable {
  /** A small move takes some hundred milliseconds, so faults within this delay hit each step. */
  private static final long MAX_FAULT_DELAY_MS = 500;

  private static final int MAX_QUEUE_COUNT = 4096;

  private final ChaosCluster cluster;
  private final PomeloClient client;
  private final AdminClient admin;
  private final Set<String> topicNames;
  private final AtomicLong queueCount = new AtomicLong();

  GrowthSteps(ChaosCluster cluster, BenchRun run) {
    this.cluster = cluster;
    topicNames = Set.copyOf(run.listTopicNames());
    client =
        PomeloClient.builder()
            .servers(cluster.nodes.getServers())
            .requestTimeout(Waiting.TIMEOUT)
            .build();
    admin = client.newAdminClient();
    queueCount.set(countQueues(admin.describeCluster()));
    run.expectLayoutChanges(this::getQueueCount);
  }

  PreparedFault prepareOperation(GrowthOperation operation, RandomGenerator random)
      throws IOException, InterruptedException {
    Duration faultDelay = Duration.ofMillis(random.nextLong(MAX_FAULT_DELAY_MS));
    GrowthAdmin growth = admin.getGrowth();
    return switch (operation) {
      case DOUBLE_QUEUES -> {
        List<TopicMetadata> topics = admin.listTopics();
        TopicMetadata topic = topics.get(random.nextInt(topics.size()));
        int count =
            Math.max(
                topic.getQueueCount() + 1, Math.min(MAX_QUEUE_COUNT, 2 * topic.getQueueCount()));
        yield createStep(
            "topic " + topic.name() + " to " + count + " queues",
            faultDelay,
            () -> growth.raiseQueueCountAsync(topic.name(), count),
            () -> {});
      }
      case ADD_GROUP ->
          createStep(
              "new group " + cluster.addGroup(), faultDelay, growth::startRebalanceAsync, () -> {});
      case REMOVE_GROUP -> {
        // Clients that start later know the addresses of the first groups only, so group 0 stays.
        List<Integer> groupIds =
            cluster.probe.listGroupIds().stream().filter(groupId -> groupId != 0).toList();
        if (groupIds.isEmpty()) {
          throw new IllegalStateException(
              "remove-group needs a second group; list add-group before it, or pass --groups");
        }
        int groupId = groupIds.get(random.nextInt(groupIds.size()));
        yield createStep(
            "group " + groupId,
            faultDelay,
            () -> growth.setGroupStatusAsync(groupId, GroupStatus.DRAINING),
            () -> cluster.retireGroup(groupId));
      }
    };
  }

  @Override
  public void close() {
    client.close();
  }

  private PreparedFault createStep(
      String targets,
      Duration faultDelay,
      Supplier<CompletableFuture<?>> request,
      BackgroundTasks.Task completion) {
    return new PreparedFault(
        targets,
        () -> {
          CompletableFuture<?> response = request.get();
          LockSupport.parkNanos(faultDelay.toNanos());
          return () -> {
            // The fault may have hidden the outcome. All three requests can be repeated.
            awaitCompletion(
                response
                    .thenRun(() -> {})
                    .exceptionallyCompose(_ -> request.get().thenRun(() -> {})));
            completion.run();
          };
        });
  }

  private void awaitCompletion(CompletableFuture<?> response) throws InterruptedException {
    try {
      response.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(Failures.describeFailure(e), e);
    }
    Waiting.waitUntil(
        () -> {
          GrowthStatus status = admin.getGrowth().describeGrowth();
          return status.movingGroupIds().isEmpty() && status.drainingGroupIds().isEmpty();
        },
        () -> "the growth operation to finish: " + admin.getGrowth().describeGrowth());
  }

  /** Returns the last known count, since the cluster may be unreachable, and refreshes it. */
  private long getQueueCount() {
    var _ =
        admin.describeClusterAsync().thenAccept(metadata -> queueCount.set(countQueues(metadata)));
    return queueCount.get();
  }

  private long countQueues(ClusterMetadata metadata) {
    return metadata.listTopics().stream()
        .filter(topic -> topicNames.contains(topic.name()))
        .flatMap(topic -> topic.listAllRanges().stream())
        .mapToLong(QueueRange::queueCount)
        .sum();
  }
}
