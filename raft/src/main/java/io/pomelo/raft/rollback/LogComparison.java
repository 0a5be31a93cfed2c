package io.pomelo.raft.rollback;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.message.HistoryUpdate;
import io.pomelo.raft.message.HistoryUpdate.StoredPrefix;
import io.pomelo.raft.message.HistoryUpdate.TermBoundary;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.state.GroupView;
import io.pomelo.raft.state.PersistentState;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogPoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the local log with other replicas' histories before it is erased: that of a replaced
 * replica, or one that ends below the start of its leader's. No entries are exchanged in either
 * case, so nothing else would show that it has the only copy of some.
 */
public final class LogComparison {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogComparison.class);

  private record Answer(UUID directoryId, HistoryUpdate history) {}

  private final ReplicaContext context;
  private final CommitLog log;
  private final PersistentState persistentState;
  private final GroupView group;
  private final WitnessedCommits witnessedCommits;
  private final RestoreDetector restoreDetector;
  private final Map<Integer, Answer> answersByNodeId = new HashMap<>();
  private Optional<String> divergence = Optional.empty();

  public LogComparison(
      ReplicaContext context,
      CommitLog log,
      PersistentState persistentState,
      GroupView group,
      WitnessedCommits witnessedCommits,
      RestoreDetector restoreDetector) {
    this.context = context;
    this.log = log;
    this.persistentState = persistentState;
    this.group = group;
    this.witnessedCommits = witnessedCommits;
    this.restoreDetector = restoreDetector;
  }

  public void recordHistory(MessageHeader sender, HistoryUpdate history) {
    answersByNodeId.put(sender.nodeId(), new Answer(sender.directoryId(), history));
  }

  /**
   * Returns whether the local log may be erased, to restart it at {@code leaderStart}. That is
   * false until the leader has answered, and after a call of {@code onDivergence} with the reason.
   * A replica that a promotion has given up may have commits that it does not know as such.
   */
  boolean compareWithLeader(int leaderId, LogPoint leaderStart, Consumer<String> onDivergence) {
    if (!group.isVoter() || log.getLast().equals(log.getStart())) {
      return true;
    }
    HistoryUpdate history = restoreDetector.queryLeaderHistory(leaderId).orElse(null);
    if (history == null) {
      return false;
    }
    boolean isAbandoned =
        isOfLaterGeneration(leaderStart.term(), log.getLast())
            && history.prefixes().stream()
                .noneMatch(prefix -> prefix.directoryId().equals(context.identity().directoryId()));
    Optional<String> reason =
        isAbandoned
            ? Optional.of(
                "the group was promoted without this replica, and may lack its entries up to position "
                    + log.getEndPosition())
            : findMissingCommit(List.of(history));
    reason.ifPresent(onDivergence);
    return reason.isEmpty();
  }

  /**
   * Returns whether each of {@code memberIds} has stored all local entries that may have been
   * acknowledged, by their answers since the previous call. Each call queries them again.
   */
  public boolean compareWithMembers(List<Integer> memberIds) {
    List<Answer> answers =
        memberIds.stream().map(answersByNodeId::get).filter(Objects::nonNull).toList();
    answersByNodeId.clear();
    if (group.hasRecentLeaderContact()) {
      // That leader counts on this replica, and compares the logs itself.
      divergence = Optional.empty();
      return false;
    }
    restoreDetector.queryPeers(memberIds);
    // Without members, the controller compares the restore generations.
    if (log.getLast().index() == 0 || memberIds.isEmpty()) {
      return divergence.isEmpty();
    }
    boolean isComplete = answers.size() == memberIds.size();
    List<HistoryUpdate> histories = answers.stream().map(Answer::history).toList();
    Optional<String> reason = findDivergence(histories, isComplete);
    if (reason.isPresent() || isComplete) {
      setDivergence(reason);
    }
    return isComplete
        && divergence.isEmpty()
        && answers.stream().allMatch(answer -> hasLocalCommits(answer.directoryId(), histories));
  }

  /** Returns why the log must be kept, as of the last comparison. */
  public Optional<HealthIssue> findHealthIssue() {
    return divergence
        .filter(_ -> !group.hasRecentLeaderContact())
        .map(text -> new HealthIssue(HealthCause.LOG_DIVERGED, context.name() + " " + text));
  }

  private Optional<String> findMissingCommit(List<HistoryUpdate> histories) {
    CommitPoint committed = witnessedCommits.getCommittedPoint();
    return histories.stream()
        .filter(history -> history.lacksCommit(committed, persistentState.getTermBoundaries()))
        .findAny()
        .map(_ -> "the group's history lacks the commit " + committed);
  }

  private Optional<String> findDivergence(List<HistoryUpdate> histories, boolean isComplete) {
    Optional<String> missingCommit = findMissingCommit(histories);
    if (missingCommit.isPresent()) {
      return missingCommit;
    }
    // An ordinary election overrules only uncommitted entries. The first one of a restore
    // generation may overrule commits that this replica does not know as such.
    LogPoint last = persistentState.getLastReplicatedPoint(log);
    Optional<TermBoundary> nextBoundary =
        histories.stream()
            .flatMap(history -> history.boundaries().stream())
            .filter(boundary -> boundary.previousTerm() <= last.term())
            .filter(boundary -> last.term() < boundary.nextTerm())
            .findFirst();
    if (nextBoundary.isPresent()) {
      return nextBoundary
          .filter(boundary -> isOfLaterGeneration(boundary.nextTerm(), last))
          .filter(
              boundary -> boundary.conflictsWith(new CommitPoint(last.term(), last.endPosition())))
          .map(_ -> "the group has continued without its entries up to " + last.endPosition());
    }
    return isComplete
            && histories.stream()
                .flatMap(history -> history.prefixes().stream())
                .anyMatch(prefix -> isOfLaterGeneration(prefix.term(), last))
        ? Optional.of("no member knows whether the group has its entries of term " + last.term())
        : Optional.empty();
  }

  private static boolean isOfLaterGeneration(long term, LogPoint point) {
    return RestoreGeneration.getGeneration(term) > RestoreGeneration.getGeneration(point.term());
  }

  private boolean hasLocalCommits(UUID directoryId, List<HistoryUpdate> histories) {
    CommitPoint committed = witnessedCommits.getCommittedPoint();
    return histories.stream()
        .flatMap(history -> history.prefixes().stream())
        .filter(prefix -> prefix.directoryId().equals(directoryId) && prefix.term() > 0)
        .map(StoredPrefix::toCommitPoint)
        .anyMatch(point -> !committed.isNewerThan(point));
  }

  private void setDivergence(Optional<String> reason) {
    Optional<String> description =
        reason.map(
            text ->
                "was replaced, but keeps its log, because "
                    + text
                    + ". A survivor was promoted, or a data volume was rolled back; once those entries are not needed, run 'pomelo storage discard-log' on this node");
    if (divergence.isEmpty()) {
      description.ifPresent(text -> LOGGER.error("{} {}", context.name(), text));
    }
    divergence = description;
  }
}
