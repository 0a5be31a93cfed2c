package io.pomelo.rocketmq.consumer;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.ConcurrencyLimit;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.OwnerRequests;
import io.pomelo.connector.cluster.OwnerRequests.BatchSender;
import io.pomelo.connector.cluster.OwnerRequests.Routed;
import io.pomelo.connector.request.Futures;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.InheritedCommit;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitOffsetsResponse;
import io.pomelo.protocol.consumer.CommitSource;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.consumer.ServedOffsets.CommitClaim;
import io.pomelo.rocketmq.session.ClientSession;
import io.pomelo.rocketmq.session.ConsumerData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Collects the offsets that clients report with every pull, and commits each group's in batches. A
 * failed batch is dropped, because clients report all their offsets again every 5 s.
 */
final class OffsetCommitter {
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(500);

  /** The broker may accept one client's commit and not another's, so they are not merged. */
  private record CommitKey(long stableId, long holderId, long connectionId, boolean isStart) {}

  private record HolderQueue(long holderId, int queueId) {
    HolderQueue(OffsetCommit commit) {
      this(commit.holderId(), commit.queueId());
    }
  }

  /**
   * The request of {@code session} that has reported an offset of {@code group} in {@code queue}.
   */
  record Origin(ClientSession session, String group, LocalQueue queue, CommitSource source) {
    Origin(ClientSession session, String group, LocalQueue queue, int sequence) {
      this(
          session,
          group,
          queue,
          new CommitSource(session.getHolderId(), session.getConnectionId(), sequence));
    }

    Origin withoutClientId() {
      return new Origin(session, group, queue, source.withoutClientId());
    }
  }

  private record Report(Origin origin, OffsetCommit commit, boolean isUnverified) {
    Report withQueue(LocalQueue queue) {
      return new Report(
          new Origin(origin.session(), origin.group(), queue, origin.source()),
          new OffsetCommit(
              queue.getQueueId(),
              commit.holderId(),
              commit.offset(),
              commit.allowsRewind(),
              commit.confirmsReset()),
          isUnverified);
    }
  }

  /** A commit in a queue that was split from that of {@code origin}. */
  private record ChildReport(Origin origin, LocalQueue child, ServedOffsets.Handled handled) {
    ChildReport limitToProven() {
      return handled.claim().isProven()
          ? this
          : new ChildReport(origin, child, handled.withEmptyRange());
    }
  }

  private static final class PendingCommits {
    final Map<CommitKey, ChildReport> childCommits = new LinkedHashMap<>();
    final Map<CommitKey, Report> commits = new LinkedHashMap<>();
    final Set<Long> stableIds = new HashSet<>();
    final ConcurrencyLimit operations = new ConcurrencyLimit(1);

    boolean hasStart;
  }

  private final Gateway gateway;
  private final ObjLongConsumer<Origin> resetHandler;
  private final Consumer<Origin> resumptionHandler;
  private final BiConsumer<Origin, ServedOffsets.Handled> splitHandler;
  private final PeriodicTask flushTask;
  private final OwnerOutages outages;
  private final Map<String, PendingCommits> pendingByGroup = new HashMap<>();

  /**
   * {@code resetHandler} receives the origin and the expected offset of each of the {@link
   * CommitOffsetsResponse#resetCommits}. {@code resumptionHandler} receives the origin of each
   * resumption that the leader has answered, and {@code splitHandler} each stored final commit of
   * {@link #addChildCommits}.
   */
  OffsetCommitter(
      Gateway gateway,
      ObjLongConsumer<Origin> resetHandler,
      Consumer<Origin> resumptionHandler,
      BiConsumer<Origin, ServedOffsets.Handled> splitHandler) {
    this.splitHandler = splitHandler;
    this.resumptionHandler = resumptionHandler;
    this.resetHandler = resetHandler;
    this.gateway = gateway;
    outages = new OwnerOutages(gateway);
    flushTask = new PeriodicTask(gateway.getRuntime(), FLUSH_INTERVAL, this::flushIdleGroups);
  }

  void addCommit(Origin origin, long holderId, long offset) {
    addReport(
        origin,
        new OffsetCommit(origin.queue().getQueueId(), holderId, offset, false, false),
        false);
  }

  /** Adds a pull consumer's commit. See {@link CommitOffsetsRequest#unverifiedIndexes}. */
  void addPullCommit(Origin origin, long holderId, long offset, boolean isUnverified) {
    addReport(
        origin,
        new OffsetCommit(origin.queue().getQueueId(), holderId, offset, true, false),
        isUnverified);
  }

  /** Tells the broker that a client starts at {@code offset}, so that its later commits count. */
  void addStart(Origin origin, long offset) {
    addReport(
        origin,
        new OffsetCommit(
            origin.queue().getQueueId(), origin.session().getHolderId(), offset, false, true),
        false);
  }

  /** See {@link OffsetCommit#isResumption}. */
  void addResumption(Origin origin, long offset) {
    addReport(
        origin,
        new OffsetCommit(
            origin.queue().getQueueId(), origin.session().getHolderId(), offset, true, true),
        false);
  }

  /** Commits {@code handled} in the queues that were split from that of {@code origin}. */
  void addChildCommits(Origin origin, ServedOffsets.Handled handled) {
    PendingCommits pending = getPending(origin.group());
    for (LocalQueue child : handled.listQueues(origin.queue())) {
      pending.stableIds.add(child.getStableId());
      pending.childCommits.put(
          new CommitKey(
              child.getStableId(),
              origin.session().getHolderId(),
              origin.source().connectionId(),
              false),
          new ChildReport(origin, child, handled));
    }
  }

  private void addReport(Origin origin, OffsetCommit commit, boolean isUnverified) {
    PendingCommits pending = getPending(origin.group());
    pending.stableIds.add(origin.queue().getStableId());
    pending.hasStart |= commit.confirmsReset();

    CommitKey key =
        new CommitKey(
            origin.queue().getStableId(),
            commit.holderId(),
            origin.source().connectionId(),
            commit.isStart());
    // The later report replaces even a higher one, since a reset may lie between them. It also
    // moves to the end of the batch, behind the start that it follows.
    Report earlier = pending.commits.remove(key);

    pending.commits.put(
        key,
        new Report(
            origin,
            earlier != null && earlier.commit().allowsRewind() && !commit.allowsRewind()
                ? new OffsetCommit(
                    commit.queueId(),
                    commit.holderId(),
                    Math.max(earlier.commit().offset(), commit.offset()),
                    true,
                    earlier.commit().isResumption())
                : commit,
            isUnverified));
  }

  /** Flushes the group if it has a collected start, which must precede other nodes' commits. */
  void flushStarts(String group) {
    PendingCommits pending = pendingByGroup.get(group);
    if (pending != null && pending.hasStart && pending.operations.isIdle()) {
      var _ = flushCommits(group).thenRun(() -> flushStarts(group));
    }
  }

  /**
   * Returns a future that succeeds once the group's collected offsets are durable, with the origins
   * of the {@link CommitOffsetsResponse#ignoredIndexes}.
   */
  CompletableFuture<List<Origin>> flushCommits(String group) {
    return flushCommits(group, _ -> true);
  }

  /** Like {@link #flushCommits(String)}, but only a commit in one of {@code queues} can fail it. */
  CompletableFuture<List<Origin>> flushCommits(String group, List<LocalQueue> queues) {
    Set<Long> stableIds = queues.stream().map(LocalQueue::getStableId).collect(Collectors.toSet());
    return flushCommits(group, report -> stableIds.contains(report.origin().queue().getStableId()));
  }

  private CompletableFuture<List<Origin>> flushCommits(String group, Predicate<Report> isRequired) {
    PendingCommits pending = getPending(group);
    List<Report> commits = List.copyOf(pending.commits.values());
    List<ChildReport> childCommits = List.copyOf(pending.childCommits.values());
    pending.commits.clear();
    pending.childCommits.clear();
    pending.stableIds.clear();
    pending.hasStart = false;
    OwnerRequests owners = gateway.getOwners();
    // The parent's commit can let another member lock a child, which must find the child's commit.
    return pending.operations.submitOperation(
        () ->
            verifyClaims(childCommits)
                .thenCompose(
                    verified ->
                        owners.sendToOwners(
                            verified,
                            ChildReport::child,
                            sendInParts(
                                (groupId, part) -> sendChildCommits(group, groupId, part),
                                _ -> false)))
                .exceptionally(_ -> List.of())
                .thenCompose(
                    _ ->
                        owners.sendToOwners(
                            commits,
                            report -> report.origin().queue(),
                            sendInParts(
                                (groupId, part) -> sendCommits(group, groupId, part), isRequired)))
                .thenApply(ignored -> ignored.stream().map(Report::origin).toList()));
  }

  /** Empties each report whose claim is not proven, so that the child repeats its messages. */
  private CompletableFuture<List<ChildReport>> verifyClaims(List<ChildReport> reports) {
    Map<CommitClaim, CompletableFuture<?>> readsByClaim = new LinkedHashMap<>();
    for (ChildReport report : reports) {
      Origin origin = report.origin();
      if (!report.handled().claim().isProven()) {
        readsByClaim.computeIfAbsent(
            report.handled().claim(),
            claim ->
                outages
                    .callOwner(
                        origin.queue(), () -> gateway.readOffsets(origin.queue(), origin.group()))
                    .thenAccept(state -> claim.verifyAgainst(state.offsets().watermark())));
      }
    }
    return Futures.awaitAll(List.copyOf(readsByClaim.values()))
        .handle((_, _) -> reports.stream().map(ChildReport::limitToProven).toList());
  }

  /**
   * Returns a sender that passes a batch to {@code sender} in order, one request's part at a time.
   * It drops a failed batch that has no required element.
   */
  private <T> BatchSender<T> sendInParts(BatchSender<T> sender, Predicate<T> isRequired) {
    return (groupId, batch) -> {
      List<Routed<T>> ignored = new ArrayList<>();
      CompletableFuture<Void> result = CompletableFuture.allOf();
      for (List<Routed<T>> part :
          LeaderRequests.partitionList(batch, CommitOffsetsRequest.MAX_COMMITS)) {
        result =
            result
                .thenCompose(
                    _ ->
                        outages.callOwner(
                            part.getFirst().queue(), () -> sender.sendBatch(groupId, part)))
                .thenAccept(ignored::addAll);
      }
      return result
          .thenApply(_ -> ignored)
          .exceptionallyCompose(
              failure ->
                  batch.stream().map(Routed::item).anyMatch(isRequired)
                      ? CompletableFuture.failedFuture(failure)
                      : CompletableFuture.completedFuture(List.of()));
    };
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
        pending.stableIds.contains(queue.getStableId())
            ? flushCommits(group, List.of(queue))
            : pending.operations.submitOperation(CompletableFuture::allOf);
    return commits.thenCompose(_ -> read.get());
  }

  private CompletableFuture<List<Routed<Report>>> sendCommits(
      String group, int groupId, List<Routed<Report>> batch) {
    List<Report> reports =
        batch.stream().map(routed -> routed.item().withQueue(routed.queue())).toList();
    CommitOffsetsRequest request =
        new CommitOffsetsRequest(
            group,
            OwnerRequests.findRequiredVersion(batch),
            reports.stream().map(Report::commit).toList(),
            reports.stream().map(report -> report.origin().source()).toList(),
            IntStream.range(0, reports.size())
                .filter(index -> reports.get(index).isUnverified())
                .boxed()
                .toList(),
            List.of());
    return sendRequest(groupId, request)
        .thenApply(
            response -> {
              reports.stream()
                  .filter(report -> report.commit().isResumption())
                  .forEach(report -> resumptionHandler.accept(report.origin()));
              reportResets(reports, response.resetCommits());
              return response.ignoredIndexes().stream().map(batch::get).toList();
            });
  }

  private CompletableFuture<List<Routed<ChildReport>>> sendChildCommits(
      String group, int groupId, List<Routed<ChildReport>> batch) {
    List<InheritedCommit> commits = new ArrayList<>();
    for (Routed<ChildReport> routed : batch) {
      ServedOffsets.Handled handled = routed.item().handled();
      CommitSource source = routed.item().origin().source();
      commits.add(
          new InheritedCommit(
              routed.queue().getQueueId(),
              handled.startOffset(),
              handled.endOffset(),
              handled.isFinal(),
              new CommitSource(source.clientId(), source.connectionId(), handled.pullSequence())));
    }
    return sendRequest(
            groupId,
            new CommitOffsetsRequest(
                group,
                OwnerRequests.findRequiredVersion(batch),
                List.of(),
                List.of(),
                List.of(),
                commits))
        .thenApply(
            _ -> {
              batch.stream()
                  .map(Routed::item)
                  .filter(report -> report.handled().isFinal())
                  .forEach(report -> splitHandler.accept(report.origin(), report.handled()));
              return List.of();
            });
  }

  private CompletableFuture<CommitOffsetsResponse> sendRequest(
      int groupId, CommitOffsetsRequest request) {
    return gateway.callLeader(
        groupId, new Call<>(FrameType.COMMIT_OFFSETS, request, CommitOffsetsResponse::decode));
  }

  /** A response names only holders, so a refusal is attributed to the holder's first report. */
  private void reportResets(List<Report> reports, List<OffsetCommit> resetCommits) {
    Map<HolderQueue, Long> expectedOffsets = new HashMap<>();
    resetCommits.forEach(commit -> expectedOffsets.put(new HolderQueue(commit), commit.offset()));
    for (Report report : reports) {
      Long offset = expectedOffsets.remove(new HolderQueue(report.commit()));
      if (offset != null) {
        resetHandler.accept(report.origin(), offset);
      }
    }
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
        .removeIf(pending -> pending.stableIds.isEmpty() && pending.operations.isIdle());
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
