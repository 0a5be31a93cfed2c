package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.Operation;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.OperationRequest;
import io.pomelo.protocol.metadata.ReplaceNodeRequest;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.operation.DescribeOperationsRequest;
import io.pomelo.protocol.operation.OperationStatus;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.raft.machine.Proposer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs the oldest operation of each subject, for one term of leadership. It starts an {@link
 * OperationRun} from the replicated record after each update, so a new leader continues in the same
 * way as its predecessor would have.
 */
public final class OperationScheduler {
  private final MetadataCatalog catalog;
  private final Proposer proposer;
  private final Clock clock;
  private final GroupReports reports;
  private Map<String, OperationRun> runsBySubject = Map.of();

  OperationScheduler(
      MetadataCatalog catalog, Proposer proposer, Clock clock, GroupReports reports) {
    this.reports = reports;
    this.catalog = catalog;
    this.proposer = proposer;
    this.clock = clock;
  }

  void poll(NodeRequestSender sender) {
    Collection<Operation> operations = catalog.getOperations().getRunningOperations();
    if (operations.isEmpty()) {
      runsBySubject = Map.of();
      return;
    }
    Map<String, OperationRun> runs = new HashMap<>();
    for (Operation operation : operations) {
      String subject = operation.request().describeSubject();
      if (!runs.containsKey(subject)) {
        OperationRun run = runsBySubject.get(subject);
        if (run == null || !run.getOperation().stepId().equals(operation.stepId())) {
          run = startRun(operation, sender);
        }
        runs.put(subject, run);
        run.poll();
      }
    }
    runsBySubject = runs;
  }

  /** Throws the retryable METADATA_STALE for an id that only a later leader can have issued. */
  public List<OperationStatus> describeOperations(DescribeOperationsRequest query) {
    long operationId = query.operationId();
    if (operationId > catalog.getMetadata().getVersion()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE, "the controller has not reached operation " + operationId);
    }
    String subject = OperationRequest.describeConsumerGroup(query.consumerGroup());
    return Stream.concat(
            Stream.ofNullable(catalog.getOperations().findEndedOperation(operationId)),
            catalog.getOperations().getRunningOperations().stream()
                .filter(
                    operation ->
                        operationId == DescribeOperationsRequest.ALL_RUNNING
                            || operationId == operation.getId())
                .map(operation -> operation.toStatus(describeWait(operation), null)))
        .filter(status -> query.consumerGroup().isEmpty() || status.subject().equals(subject))
        .toList();
  }

  private String describeWait(Operation operation) {
    OperationRun run = runsBySubject.get(operation.request().describeSubject());
    if (run == null) {
      return "";
    }
    long runningId = run.getOperation().getId();
    return runningId == operation.getId() ? run.describeWait() : "operation " + runningId;
  }

  private OperationRun startRun(Operation operation, NodeRequestSender sender) {
    OperationRun run = new OperationRun(operation, catalog, proposer, clock, sender);
    if (RestoreGeneration.getGeneration(operation.getId())
        < RestoreGeneration.getGeneration(catalog.getMetadata().getVersion())) {
      // The lost part of the log may have finished it, and a later operation that it would undo.
      run.fail(
          operation.completedCount(),
          new Outcome(
              ErrorCode.STALE_EPOCH,
              "the controller was restored while the operation ran; repeat it"));
      return run;
    }
    switch (operation.request()) {
      case ReplaceNodeRequest replacement ->
          new ReplacementRunner(run, replacement.node(), catalog.getOperations(), clock).resume();
      case MoveDeadLettersRequest move -> new DeadLetterRunner(run, move, reports).resume();
      case ResetSubscriptionRequest reset -> new ResetRunner(run, reset).resume();
    }
    return run;
  }
}
