package io.pomelo.broker.consumer.progress;

import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Refuses a redelivery that would deliver nothing, so that its sender keeps the dead letter. */
final class RedeliveryCheck implements QueueIndexStore.ReadCallback {
  private final QueueTable queueTable;
  private final Request request;
  private final Subscription subscription;
  private final Deque<QueueOffset> uncheckedOffsets;
  private final Runnable successHandler;

  /** {@code offsets} are those of existing messages of {@code subscription}. */
  RedeliveryCheck(
      QueueTable queueTable,
      Request request,
      Subscription subscription,
      List<QueueOffset> offsets,
      Runnable successHandler) {
    this.queueTable = queueTable;
    this.request = request;
    this.subscription = subscription;
    uncheckedOffsets = new ArrayDeque<>(offsets);
    this.successHandler = successHandler;
  }

  /** Runs the success handler, or answers the request with an error. */
  void checkRemainingOffsets() {
    QueueOffset target = uncheckedOffsets.peek();
    if (target == null) {
      request.runOrRefuse(successHandler);
    } else if (queueTable.findTopic(target.queueId()) == null) {
      refuseExpired(target);
    } else {
      queueTable.getIndexStore().readEntries(target.queueId(), target.offset(), 1, this);
    }
  }

  @Override
  public void onEntries(IndexEntries entries) {
    QueueOffset target = uncheckedOffsets.remove();
    if (entries.getCount() == 0
        || entries.getFirstOffset() != target.offset()
        || !entries.isPresent(0)
        || queueTable.findTopic(target.queueId()) == null
        || entries.getVisiblePosition(0) < queueTable.getExpiredPosition(target.queueId())) {
      refuseExpired(target);
    } else if (!subscription.getTagFilter().matchesHash(entries.getTagHash(0))) {
      request.sendError(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "consumer group '%s' now reads only %s, so it would skip the message at offset %d of queue id %d"
              .formatted(
                  subscription.getGroup().getName(),
                  subscription.getTagFilter(),
                  target.offset(),
                  target.queueId()));
    } else {
      checkRemainingOffsets();
    }
  }

  @Override
  public void onFailure(IOException failure) {
    request.sendError(ErrorCode.STORAGE_FAILURE, String.valueOf(failure.getMessage()));
  }

  private void refuseExpired(QueueOffset target) {
    request.sendError(
        ErrorCode.MESSAGE_NOT_FOUND,
        "the message at offset %d of queue id %d has expired"
            .formatted(target.offset(), target.queueId()));
  }
}
