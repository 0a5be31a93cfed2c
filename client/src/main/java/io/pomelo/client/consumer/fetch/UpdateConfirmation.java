package io.pomelo.client.consumer.fetch;

import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.node.NodeStatusRequest;
import java.time.Duration;

/**
 * Confirms, with at most one request a second, that a replica receives the updates of one stream.
 * Updates have no response, and the replica's keep-alives still arrive in a one-way partition.
 */
final class UpdateConfirmation {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Counted in polls, so that a pause of this process is not blamed on the replica. */
  private static final long MAX_WAITING_POLLS =
      Duration.ofMillis(1500).dividedBy(ConsumerContext.POLL_INTERVAL);

  /** The response may be queued behind deliveries, which extend the wait as if at 1 Mbit/s. */
  private static final long BYTES_PER_POLL = 125 * ConsumerContext.POLL_INTERVAL.toMillis();

  private final ConsumerContext context;
  private final int nodeId;
  private final Deadline nextRequest;
  private boolean hasUnconfirmedUpdate;
  private boolean requestInFlight;
  private long waitingPollCount;
  private long receivedBytes;

  UpdateConfirmation(ConsumerContext context, int nodeId) {
    this.context = context;
    this.nodeId = nodeId;
    nextRequest = new Deadline(context.getClock());
    nextRequest.setAfter(INTERVAL);
  }

  void onUpdateSent() {
    hasUnconfirmedUpdate = true;
  }

  /** A keep-alive, which has no records, shows that nothing is queued before the response. */
  void onFrameReceived(long recordBytes) {
    receivedBytes = recordBytes == 0 ? 0 : receivedBytes + recordBytes;
  }

  /** Sends a request if one is due, and returns false if its response is overdue. */
  boolean poll() {
    if (requestInFlight) {
      return ++waitingPollCount <= MAX_WAITING_POLLS + receivedBytes / BYTES_PER_POLL;
    }
    if (hasUnconfirmedUpdate && nextRequest.hasPassed()) {
      sendRequest();
    }
    return true;
  }

  private void sendRequest() {
    hasUnconfirmedUpdate = false;
    requestInFlight = true;
    waitingPollCount = 0;
    receivedBytes = 0;
    nextRequest.setAfter(INTERVAL);
    context
        .cluster()
        .getConnections()
        .sendRequest(
            nodeId,
            Call.withEmptyResponse(FrameType.GET_NODE_STATUS, new NodeStatusRequest(false)),
            context.cluster().getRequestTimeout(),
            Callback.of(
                response -> requestInFlight = false,
                // An error response is a confirmation too.
                failure -> requestInFlight = failure.isOutcomeUnknown()));
  }
}
