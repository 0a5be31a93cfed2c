package io.pomelo.broker.consumer.progress;

import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Refuses a redelivery that would deliver nothing, so that its sender keeps the dead letter. */
final class RedeliveryCheck implements QueueIndexStore.ReadCallback {
  private final QueueTable queueTable;
  private final Subscription subscription;
  private final List<QueueOffset> offsets;
  private final List<Long> visiblePositions = new ArrayList<>();
  private final Consumer<List<Long>> successHandler;
  private final Consumer<PomeloException> refusalHandler;

  /**
   * @param offsets those of existing messages of {@code subscription}
   * @param successHandler receives the visible position of each message
   */
  RedeliveryCheck(
      QueueTable queueTable,
      Subscription subscription,
      List<QueueOffset> offsets,
      Consumer<List<Long>> successHandler,
      Consumer<PomeloException> refusalHandler) {
    this.queueTable = queueTable;
    this.subscription = subscription;
    this.offsets = offsets;
    this.successHandler = successHandler;
    this.refusalHandler = refusalHandler;
  }

  static PomeloException newExpiredException(QueueOffset target) {
    return new PomeloException(
        ErrorCode.MESSAGE_NOT_FOUND,
        "the message at offset %d of queue id %d has expired"
            .formatted(target.offset(), target.queueId()));
  }

  /** Runs one of the two handlers, now or later. */
  void checkRemainingOffsets() {
    if (visiblePositions.size() == offsets.size()) {
      successHandler.accept(visiblePositions);
      return;
    }
    QueueOffset target = offsets.get(visiblePositions.size());
    if (queueTable.findTopic(target.queueId()) == null) {
      refusalHandler.accept(newExpiredException(target));
    } else {
      queueTable.getIndexStore().readEntries(target.queueId(), target.offset(), 1, this);
    }
  }

  @Override
  public void onEntries(IndexEntries entries) {
    QueueOffset target = offsets.get(visiblePositions.size());
    if (entries.getCount() == 0
        || entries.getFirstOffset() != target.offset()
        || !entries.isPresent(0)
        || queueTable.findTopic(target.queueId()) == null
        || entries.getVisiblePosition(0) < queueTable.getExpiredPosition(target.queueId())) {
      refusalHandler.accept(newExpiredException(target));
    } else if (!subscription.getTagFilter().matchesHash(entries.getTagHash(0))) {
      refusalHandler.accept(
          new PomeloException(
              ErrorCode.SUBSCRIPTION_CONFLICT,
              "consumer group '%s' now reads only %s, so it would skip the message at offset %d of queue id %d"
                  .formatted(
                      subscription.getGroup().getName(),
                      subscription.getTagFilter(),
                      target.offset(),
                      target.queueId())));
    } else {
      visiblePositions.add(entries.getVisiblePosition(0));
      checkRemainingOffsets();
    }
  }

  @Override
  public void onFailure(IOException failure) {
    refusalHandler.accept(
        new PomeloException(ErrorCode.STORAGE_FAILURE, String.valueOf(failure.getMessage())));
  }
}
