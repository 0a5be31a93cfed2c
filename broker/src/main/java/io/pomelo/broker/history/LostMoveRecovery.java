package io.pomelo.broker.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.history.RetainedHistory;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A restored or promoted group may learn of moves to it from the metadata alone. If it opened those
 * queues empty, their sources would release their history. So its leader withholds such an update
 * until each source has listed what it stores, and logs both in one command.
 */
public final class LostMoveRecovery {
  private static final long TIMEOUT_MS = 1500;
  private static final long RETRY_DELAY_MS = 100;

  private final BrokerContext context;
  private final QueueTable queues;
  private @Nullable Lookup lookup;

  LostMoveRecovery(BrokerContext context, QueueTable queues) {
    this.context = context;
    this.queues = queues;
  }

  /**
   * Proposes, on the leader, an update that may have lost moves. It ignores one that does not apply
   * yet, which the group requests again.
   */
  public void proposeUpdate(MetadataUpdate update) {
    if (context.log().getFormatVersion() < FormatVersion.V5) {
      queues.proposeMetadataUpdate(update);
      return;
    }
    ClusterMetadata applied = queues.getMetadata();
    ClusterMetadata next = applied.applyUpdate(update);
    if (next.getVersion() == applied.getVersion()
        || (lookup != null && lookup.next.getVersion() >= next.getVersion())) {
      return;
    }
    LostMoves moves = new LostMoves(context.groupId(), applied, next);
    if (moves.listSourceGroupIds().isEmpty()) {
      lookup = null;
      queues.proposeMetadataUpdate(update);
    } else {
      lookup = new Lookup(update, next, moves);
      context.requestPoll();
    }
  }

  /** Returns the result of the withheld update, or null. It has the current nodes of a source. */
  public @Nullable ClusterMetadata findWithheldMetadata() {
    return lookup == null ? null : lookup.next;
  }

  void poll() {
    if (lookup != null && lookup.baseVersion != queues.getMetadata().getVersion()) {
      lookup = null;
    }
    if (lookup != null) {
      lookup.sendQueries();
    }
  }

  void onLeadershipLost() {
    lookup = null;
  }

  void collectHealthIssues(List<HealthIssue> issues) {
    if (lookup != null) {
      issues.add(
          new HealthIssue(
              HealthCause.REPLICA_RECOVERING,
              "Group %d has lost moves, and waits for the leaders of groups %s, which may store their messages"
                  .formatted(context.groupId(), lookup.unansweredGroupIds)));
    }
  }

  private final class Lookup {
    private final long baseVersion = queues.getMetadata().getVersion();
    private final MetadataUpdate update;
    private final ClusterMetadata next;
    private final LostMoves moves;
    private final Set<Integer> unansweredGroupIds;
    private final Set<Integer> busyGroupIds = new HashSet<>();
    private final List<RetainedHistory> histories = new ArrayList<>();
    private long nextQueryMs = Long.MIN_VALUE;

    Lookup(MetadataUpdate update, ClusterMetadata next, LostMoves moves) {
      this.update = update;
      this.next = next;
      this.moves = moves;
      unansweredGroupIds = new TreeSet<>(moves.listSourceGroupIds());
    }

    void sendQueries() {
      if (context.clock().getMonotonicMs() >= nextQueryMs) {
        nextQueryMs = context.clock().getMonotonicMs() + RETRY_DELAY_MS;
        unansweredGroupIds.stream().filter(busyGroupIds::add).toList().forEach(this::sendQuery);
      }
    }

    private void sendQuery(int groupId) {
      context
          .peers()
          .sendToLeader(
              groupId,
              FrameType.LIST_RETAINED_HISTORY,
              new RetainedHistory.Query(context.groupId(), next.getVersion()),
              TIMEOUT_MS,
              new NodeRequestSender.Callback() {
                @Override
                public void onResponse(ByteBuf body) {
                  histories.addAll(Wire.readList(body, RetainedHistory::decode));
                  unansweredGroupIds.remove(groupId);
                  if (unansweredGroupIds.isEmpty()) {
                    proposeCommand();
                  }
                }

                @Override
                public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                  busyGroupIds.remove(groupId);
                }
              });
    }

    private void proposeCommand() {
      if (equals(lookup) && context.log().isLeader()) {
        lookup = null;
        context
            .proposer()
            .proposeCommand(
                CommandType.RESUME_MOVED_QUEUES,
                target -> {
                  moves.matchHistories(histories).encode(target);
                  update.encode(target);
                });
      }
    }
  }
}
