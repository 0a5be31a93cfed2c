package io.pomelo.connector.producer;

import io.pomelo.client.SendOutcomeUnknownException;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.RequestBatcher;
import io.pomelo.connector.request.Failures;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.AttemptReport;
import java.util.concurrent.CompletableFuture;

/** Sends REPORT_ATTEMPTS, in batches. */
final class AttemptReporter {
  private final RequestBatcher<AttemptReport, ErrorCode> batcher;

  AttemptReporter(ClusterClient cluster) {
    batcher =
        new RequestBatcher<>(
            cluster,
            AttemptReport.MAX_ITEMS,
            reports ->
                new Call<>(
                    FrameType.REPORT_ATTEMPTS,
                    target -> Wire.writeList(target, reports),
                    body -> Wire.readList(body, Wire::readErrorCode)));
  }

  /** Succeeds once the stored message may be acknowledged. */
  CompletableFuture<Boolean> reportAcknowledgement(MessageId id) {
    return batcher
        .submitItem(id, new AttemptReport(AttemptReport.Kind.ACKNOWLEDGING, id.position()))
        .handle(
            (result, failure) -> {
              if (failure != null) {
                throw new SendOutcomeUnknownException(
                    ErrorCode.TIMEOUT,
                    "message %s is stored, but its broker group did not record the acknowledgement: %s"
                        .formatted(id, Failures.unwrapFailure(failure).getMessage()));
              }
              if (result != ErrorCode.NONE) {
                throw new RefusalException(
                    RefusalException.Reason.UNAVAILABLE,
                    "a recall or a rollback ended the attempt of message "
                        + id
                        + " before its acknowledgement");
              }
              return true;
            });
  }

  /** A report that is lost only leaves the timer in doubt. */
  void reportSettled(MessageId timerId) {
    var _ =
        batcher.submitItem(
            timerId, new AttemptReport(AttemptReport.Kind.SETTLED, timerId.position()));
  }
}
