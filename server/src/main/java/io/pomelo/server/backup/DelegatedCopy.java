package io.pomelo.server.backup;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.CopyGroupProgress;
import io.pomelo.protocol.node.CopyGroupRequest;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.RemoteReplica;
import io.pomelo.server.backup.BackupManifest.GroupCopy;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has a node of a broker group run the {@link GroupBackup}, so that no data passes this process.
 */
final class DelegatedCopy implements GroupCopier {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterView cluster;
  private final BackupDirectory directory;
  private final UUID storeId;
  private final long bytesPerSecond;
  private final LongAdder copiedBytes;
  private final GroupCopy earlier;
  private final Set<Integer> failedNodeIds;
  private final UUID backupId = UUID.randomUUID();
  private @Nullable NodeMetadata node;
  private String earlierChunk = "";
  private @Nullable CopyGroupProgress progress;

  /** Avoids {@code failedNodeIds}, and adds its node to them if that fails. */
  DelegatedCopy(
      ClusterView cluster,
      BackupDirectory directory,
      UUID storeId,
      long bytesPerSecond,
      LongAdder copiedBytes,
      GroupCopy earlier,
      Set<Integer> failedNodeIds) {
    this.failedNodeIds = failedNodeIds;
    this.cluster = cluster;
    this.directory = directory;
    this.storeId = storeId;
    this.bytesPerSecond = bytesPerSecond;
    this.copiedBytes = copiedBytes;
    this.earlier = earlier;
  }

  @Override
  public int getGroupId() {
    return earlier.groupId();
  }

  @Override
  public void copyState() throws IOException {
    node =
        GroupBackup.selectSource(
            cluster.fetchCurrentGroup(getGroupId()),
            getGroupId(),
            earlier.nodeId(),
            failedNodeIds.stream()
                .collect(Collectors.toMap(nodeId -> nodeId, _ -> Integer.MAX_VALUE)));
    earlierChunk = directory.writeGroupCopy(earlier);
    pollUntil(-1, CopyGroupProgress::hasState);
  }

  @Override
  public void followLog(BooleanSupplier condition) throws IOException {
    pollUntil(-1, _ -> !condition.getAsBoolean());
  }

  @Override
  public void copyNewEntries() throws IOException {
    pollUntil(-1, _ -> true);
  }

  @Override
  public GroupCopy finishCopy(long endPosition) throws IOException {
    return directory.readGroupCopy(
        pollUntil(endPosition, current -> !current.resultChunk().isEmpty()).resultChunk());
  }

  private CopyGroupProgress pollUntil(long endPosition, Predicate<CopyGroupProgress> condition)
      throws IOException {
    String prefix =
        "node "
            + Objects.requireNonNull(node).nodeId()
            + " cannot copy "
            + ClusterView.describeGroup(getGroupId())
            + ": ";
    try (RemoteReplica replica = new RemoteReplica(cluster, getGroupId(), node)) {
      while (true) {
        CopyGroupProgress current =
            replica.copyGroup(
                new CopyGroupRequest(
                    backupId,
                    storeId,
                    bytesPerSecond,
                    earlierChunk,
                    progress == null,
                    endPosition));
        copiedBytes.add(current.copiedBytes() - (progress == null ? 0 : progress.copiedBytes()));
        progress = current;
        if (!current.failure().isEmpty()) {
          throw new IOException(current.failure());
        }
        if (condition.test(current)) {
          return current;
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    } catch (IOException e) {
      failedNodeIds.add(node.nodeId());
      throw new IOException(prefix + e.getMessage(), e);
    }
  }
}
