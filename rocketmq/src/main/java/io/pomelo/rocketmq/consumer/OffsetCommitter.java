package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitOffsetsResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.cluster.ConcurrencyLimit;
import io.pomelo.rocketmq.cluster.Gateway;
import io.pomelo.rocketmq.cluster.LocalQueue;
import io.pomelo.rocketmq.session.ConsumerData;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Collects the offsets that clients report with every pull, and commits each group's in batches. A
 * failed batch is dropped, because clients report all their offsets again every 5 s.
 */
final class OffsetCommitter {
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(500);

  /** The broker may accept one client's commit and not another's, so they are not merged. */
  private record CommitKey(int queueId, long holderId) {}

  private static final class PendingCommits {
    final Map<CommitKey, OffsetCommit> commits = new LinkedHashMap<>();
    final Set<Integer> queueIds = new HashSet<>();
    final ConcurrencyLimit operations = new ConcurrencyLimit(1);
    long requiredMetadataVersion;
  }

  private final Gateway gateway;
  private final BiConsumer<String, OffsetCommit> resetHandler;
  private final PeriodicTask flushTask;
  private final Map<String, PendingCommits> pendingByGroup = new HashMap<>();

  /**
   * {@code resetHandler} receives a group and each of its {@link
   * CommitOffsetsResponse#resetCommits}.
   */
  OffsetCommitter(Gateway gateway, BiConsumer<String, OffsetCommit> resetHandler) {
    this.resetHandler = resetHandler;
    this.gateway = gateway;
    flushTask = new PeriodicTask(gateway.getRuntime(), FLUSH_INTERVAL, this::flushIdleGroups);
  }

  void addCommit(String group, LocalQueue queue, long holderId, long offset, boolean allowsRewind) {
    OffsetCommit commit =
        new OffsetCommit(queue.getQueueId(), holderId, offset, allowsRewind, false);
    PendingCommits pending = getPending(group);
    pending.queueIds.add(commit.queueId());
    pending.requiredMetadataVersion =
        Math.max(pending.requiredMetadataVersion, queue.metadata().openedVersion());
    pending.commits.merge(
        new CommitKey(commit.queueId(), commit.holderId()),
        commit,
        (earlier, later) ->
            later.allowsRewind()
                ? later
                : new OffsetCommit(
                    later.queueId(),
                    later.holderId(),
                    Math.max(earlier.offset(), later.offset()),
                    earlier.allowsRewind(),
                    false));
  }

  /**
   * Tells the broker that a client starts at the {@code offset} of a reset, so that its commits
   * count again.
   */
  CompletableFuture<Void> confirmReset(String group, LocalQueue queue, long holderId, long offset) {
    return runBetweenCommits(
        group,
        () ->
            sendCommits(
                new CommitOffsetsRequest(
                    group,
                    queue.metadata().openedVersion(),
                    List.of(new OffsetCommit(queue.getQueueId(), holderId, offset, false, true)))));
  }

  /** Returns a future that succeeds once the group's collected offsets are durable. */
  CompletableFuture<?> flushCommits(String group) {
    PendingCommits pending = getPending(group);
    List<OffsetCommit> commits = List.copyOf(pending.commits.values());
    pending.commits.clear();
    pending.queueIds.clear();
    return pending.operations.submitOperation(
        () -> {
          CompletableFuture<Void> result = CompletableFuture.allOf();
          for (List<OffsetCommit> part :
              LeaderRequests.partitionList(commits, CommitOffsetsRequest.MAX_COMMITS)) {
            result =
                result.thenCompose(
                    _ ->
                        sendCommits(
                            new CommitOffsetsRequest(
                                group, pending.requiredMetadataVersion, part)));
          }
          return result;
        });
  }

  CompletableFuture<?> flushAllCommits() {
    return ClientFuture.afterAll(
        gateway.getRuntime(),
        List.copyOf(pendingByGroup.keySet()).stream().map(this::flushCommits).toList());
  }

  /**
   * Runs {@code operation} after the group's earlier commits have ended, and before any later one
   * starts.
   */
  <T> CompletableFuture<T> runBetweenCommits(
      String group, Supplier<CompletableFuture<T>> operation) {
    var _ = flushCommits(group);
    return getPending(group).operations.submitOperation(operation);
  }

  /**
   * Starts {@code read} once the collected commits of {@code queue}, and the group's running
   * operations, have ended.
   */
  <T> CompletableFuture<T> runAfterCommitsOf(
      String group, LocalQueue queue, Supplier<CompletableFuture<T>> read) {
    PendingCommits pending = getPending(group);
    CompletableFuture<?> commits =
        pending.queueIds.contains(queue.getQueueId())
            ? flushCommits(group)
            : pending.operations.submitOperation(CompletableFuture::allOf);
    return commits.thenCompose(_ -> read.get());
  }

  private CompletableFuture<Void> sendCommits(CommitOffsetsRequest request) {
    return gateway
        .callLeader(new Call<>(FrameType.COMMIT_OFFSETS, request, CommitOffsetsResponse::decode))
        .thenAccept(
            response ->
                response
                    .resetCommits()
                    .forEach(commit -> resetHandler.accept(request.consumerGroup(), commit)));
  }

  private PendingCommits getPending(String group) {
    flushTask.ensureScheduled();
    return pendingByGroup.computeIfAbsent(
        group,
        name -> {
          ConsumerData.checkGroupName(name);
          return new PendingCommits();
        });
  }

  private boolean flushIdleGroups() {
    pendingByGroup
        .values()
        .removeIf(pending -> pending.commits.isEmpty() && pending.operations.isIdle());
    Map.copyOf(pendingByGroup)
        .forEach(
            (group, pending) -> {
              if (pending.operations.isIdle()) {
                var _ = flushCommits(group);
              }
            });
    return !pendingByGroup.isEmpty();
  }
}
