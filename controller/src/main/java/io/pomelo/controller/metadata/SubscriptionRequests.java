package io.pomelo.controller.metadata;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest;
import io.pomelo.protocol.metadata.ConfirmedTableVersion;
import io.pomelo.protocol.metadata.MetadataChangeResponse;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Serves the requests of broker groups that concern the subscription table. */
public final class SubscriptionRequests {
  /** The body is a {@link ChangeSubscriptionsRequest}. */
  public static final int COMMAND_TYPE = 109;

  private final MetadataCatalog catalog;
  private final ReplicatedLog log;
  private final Proposer proposer;

  public SubscriptionRequests(MetadataCatalog catalog, ReplicatedLog log, Proposer proposer) {
    this.catalog = catalog;
    this.log = log;
    this.proposer = proposer;
  }

  /** The confirmation of leadership refreshes the clocks from which a start gets its time. */
  public void handleChange(Request request, ChangeSubscriptionsRequest change) {
    if (!catalog.getMetadata().getSubscriptions().isEnabled()) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE, "the controller has no subscriptions below format version 4");
    }
    runAfterConfirmation(request, () -> proposer.proposeRequest(request, COMMAND_TYPE, change));
  }

  public void handleConfirmation(Request request) {
    runAfterConfirmation(
        request,
        () ->
            request.sendResponse(
                new ConfirmedTableVersion(
                    catalog.getMetadata().getSubscriptions().version(),
                    log.getMajorityWallTimeMs())));
  }

  public void applyChange(
      ChangeSubscriptionsRequest change, long timestampMs, @Nullable Request request) {
    try {
      catalog.changeSubscriptions(change, timestampMs);
      if (request != null) {
        request.sendResponse(new MetadataChangeResponse(catalog.getMetadata().getVersion()));
      }
    } catch (PomeloException refusal) {
      if (request != null) {
        request.sendError(refusal.getErrorCode(), refusal.getMessage());
      }
    }
  }

  private void runAfterConfirmation(Request request, Runnable step) {
    log.confirmLeadership(
        isConfirmed -> {
          if (isConfirmed) {
            request.runOrRefuse(step);
          } else {
            request.sendError(ErrorCode.NOT_LEADER, "the node no longer leads the controller");
          }
        });
  }
}
