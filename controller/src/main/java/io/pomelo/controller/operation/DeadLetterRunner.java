package io.pomelo.controller.operation;

import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Copy;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Location;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Transfer;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.producer.CloseSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Carries out the transfers of a dead-letter move in order. It acknowledges the sources of all that
 * are delivered before it delivers more, so a refused delivery leaves no transfer half done.
 */
final class DeadLetterRunner {
  private final OperationRun run;
  private final MoveDeadLettersRequest request;
  private final List<Transfer> transfers;
  private final GroupReports reports;
  private final DeadLetterProgress progress;

  DeadLetterRunner(OperationRun run, MoveDeadLettersRequest request, GroupReports reports) {
    this.run = run;
    this.request = request;
    this.reports = reports;
    transfers = request.transfers();
    progress =
        Objects.requireNonNullElseGet(
            run.readProgress(DeadLetterProgress::decode), DeadLetterProgress::new);
  }

  void resume() {
    CopyAppend append = progress.append;
    ProgressStep step = progress.step;
    progress.append = null;
    progress.step = null;
    if (append != null) {
      runAppend(append);
    } else if (step != null) {
      run.runStep(step, outcome -> onStepEnded(step.change(), outcome));
    } else {
      planStep();
    }
  }

  private void planStep() {
    while (progress.deliveredCount < transfers.size()
        && isDiscard(transfers.get(progress.deliveredCount))) {
      progress.deliveredCount++;
    }
    if (progress.acknowledgedCount < progress.deliveredCount) {
      planChange(
          request.isAddition() ? request.consumerGroup() : SubscriptionId.RESOLVING_GROUP,
          Action.ACKNOWLEDGE,
          transfers.subList(progress.acknowledgedCount, progress.deliveredCount).stream()
              .map(Transfer::source));
    } else if (progress.deliveredCount == transfers.size()) {
      GlobalRecordId id = progress.lastCopyId;
      closeSessions();
      run.succeed(request.isAddition() && id != null ? id.groupId() + "-" + id.recordId() : "");
    } else if (getNextTransfer().copy() == null) {
      planChange(
          request.consumerGroup(),
          Action.REDELIVER,
          transfers.subList(progress.deliveredCount, transfers.size()).stream()
              .takeWhile(transfer -> transfer.copy() == null && transfer.original() != null)
              .map(transfer -> Objects.requireNonNull(transfer.original())));
    } else if (request.isAddition()) {
      createReader(this::checkUnacknowledged, this::fail)
          .readMessage(getNextTransfer().source(), /* maxBodyBytes= */ 0);
    } else {
      planAppend();
    }
  }

  /** An earlier operation may have dead-lettered the message while this one waited. */
  private void checkUnacknowledged(FoundMessage message) {
    if (message.deliveries().stream()
        .anyMatch(
            delivery ->
                delivery.consumerGroup().equals(request.consumerGroup())
                    && !delivery.acknowledged())) {
      planAppend();
    } else {
      fail(
          new Outcome(
              ErrorCode.INVALID_ARGUMENT,
              "consumer group '"
                  + request.consumerGroup()
                  + "' has already acknowledged the message"));
    }
  }

  /** Logs a step for the first of {@code candidates} that share a topic and a broker group. */
  private void planChange(String subscriber, Action action, Stream<Location> candidates) {
    List<Location> locations = candidates.limit(ChangeProgressRequest.MAX_OFFSETS).toList();
    Location first = locations.getFirst();
    TopicMetadata topic = first.findTopic(run.getMetadata());
    if (topic == null) {
      fail(MessageReader.describeDeletion(first.topicName()));
      return;
    }
    int groupId = topic.routeKey(first.placementHash()).groupId();
    List<QueueOffset> offsets =
        locations.stream()
            .takeWhile(
                location ->
                    location.topicId() == topic.topicId()
                        && topic.routeKey(location.placementHash()).groupId() == groupId)
            .map(
                location ->
                    new QueueOffset(
                        topic
                            .routeKey(location.placementHash())
                            .getQueueId(location.placementHash()),
                        location.offset()))
            .toList();
    progress.step =
        new ProgressStep(
            groupId,
            new ChangeProgressRequest(
                    new SubscriptionId(subscriber, topic.topicId()),
                    /* createsSubscription= */ subscriber.equals(SubscriptionId.RESOLVING_GROUP),
                    action,
                    offsets)
                .withLayoutVersion(topic.layoutVersion()));
    run.saveProgress(progress.acknowledgedCount, progress);
  }

  private void onStepEnded(ChangeProgressRequest change, Outcome outcome) {
    boolean isDelivery = change.action() == Action.REDELIVER;
    if (progress.rollbackCause != null) {
      progress.deliveredCount = outcome.isSuccess() ? 0 : 1;
      fail(progress.rollbackCause);
    } else if (outcome.isSuccess()) {
      progress.deliveredCount += isDelivery ? change.offsets().size() : 0;
      progress.acknowledgedCount += isDelivery ? 0 : change.offsets().size();
      planStep();
    } else if (ProgressStep.isLayoutOutdated(outcome)) {
      Location location =
          isDelivery
              ? Objects.requireNonNull(getNextTransfer().original())
              : transfers.get(progress.acknowledgedCount).source();
      run.awaitLayoutChange(location.topicName(), change.layoutVersion(), this::planStep);
    } else if (request.isAddition() && outcome.errorCode() == ErrorCode.LIMIT_EXCEEDED) {
      planRollback(outcome);
    } else {
      fail(outcome);
    }
  }

  /** The original is certain to stay unacknowledged, so its dead letter is discarded. */
  private void planRollback(Outcome cause) {
    Copy copy = Objects.requireNonNull(transfers.getFirst().copy());
    TopicMetadata topic = run.getMetadata().findTopic(copy.topicName());
    if (topic == null) {
      fail(cause);
      return;
    }
    createReader(
            found -> {
              progress.rollbackCause = cause;
              planChange(
                  SubscriptionId.RESOLVING_GROUP,
                  Action.ACKNOWLEDGE,
                  Stream.of(
                      new Location(
                          topic.name(), topic.topicId(), copy.computeKeyHash(), found.offset())));
            },
            _ -> fail(cause))
        .findRecord(topic, copy.computeKeyHash(), Objects.requireNonNull(progress.lastCopyId));
  }

  private void planAppend() {
    Copy copy = Objects.requireNonNull(getNextTransfer().copy());
    TopicMetadata topic = run.getMetadata().findTopic(copy.topicName());
    if (topic == null) {
      fail(MessageReader.describeDeletion(copy.topicName()));
      return;
    }
    QueueRange range = topic.routeKey(copy.computeKeyHash());
    int groupId = range.groupId();
    int queueId = range.getQueueId(copy.computeKeyHash());
    CopyAppend last = progress.lastAppendsByGroupId.get(groupId);
    if (last != null) {
      saveAppend(
          new CopyAppend(
              groupId, last.sessionId(), last.sequence() + 1, queueId, topic.layoutVersion()));
      return;
    }
    run.callGroup(
        groupId,
        FrameType.OPEN_SESSION,
        CopyAppend.createSessionRequest(),
        body -> {
          long sessionId = OpenSessionResponse.decode(body).sessionId();
          return () ->
              saveAppend(
                  new CopyAppend(
                      groupId, sessionId, /* sequence= */ 1, queueId, topic.layoutVersion()));
        },
        Set.of(ErrorCode.LIMIT_EXCEEDED, ErrorCode.DISK_FULL),
        failure -> onAppendFailed(topic.layoutVersion(), failure));
  }

  private void saveAppend(CopyAppend append) {
    progress.append = append;
    progress.lastAppendsByGroupId.put(append.groupId(), append);
    run.saveProgress(progress.acknowledgedCount, progress);
  }

  private void runAppend(CopyAppend append) {
    Transfer transfer = getNextTransfer();
    CopyAppend.Listener listener =
        new CopyAppend.Listener() {
          @Override
          public void onStored(GlobalRecordId id) {
            progress.lastCopyId = id;
            progress.deliveredCount++;
            planStep();
          }

          @Override
          public void onFailed(Outcome failure) {
            closeSession(append);
            progress.lastAppendsByGroupId.remove(append.groupId());
            onAppendFailed(append.layoutVersion(), failure);
          }
        };
    createReader(
            found ->
                append.sendRecord(
                    run,
                    Objects.requireNonNull(transfer.copy())
                        .toContent(
                            MessageRecord.getBody(Unpooled.wrappedBuffer(found.recordPrefix()), 0)),
                    listener),
            failure -> append.abandonRecord(run, failure, listener))
        .readMessage(
            Objects.requireNonNullElse(transfer.original(), transfer.source()),
            Limits.MAX_BODY_BYTES);
  }

  private void onAppendFailed(long layoutVersion, Outcome failure) {
    if (ProgressStep.isLayoutOutdated(failure)) {
      run.awaitLayoutChange(
          Objects.requireNonNull(getNextTransfer().copy()).topicName(),
          layoutVersion,
          this::planAppend);
    } else if (failure.errorCode() == ErrorCode.SESSION_EXPIRED
        || failure.errorCode() == ErrorCode.SESSION_FENCED) {
      planAppend();
    } else {
      fail(failure);
    }
  }

  private void fail(Outcome cause) {
    boolean hasUnacknowledgedDelivery =
        transfers.subList(progress.acknowledgedCount, progress.deliveredCount).stream()
            .anyMatch(transfer -> !isDiscard(transfer));
    String consequence;
    if (request.isAddition()) {
      consequence = hasUnacknowledgedDelivery ? "; its dead letter was stored" : "";
    } else {
      consequence =
          hasUnacknowledgedDelivery
              ? "; some dead letters are still listed although they were delivered"
              : "; the dead letter is still listed";
    }
    closeSessions();
    run.fail(
        progress.acknowledgedCount, new Outcome(cause.errorCode(), cause.message() + consequence));
  }

  private void closeSessions() {
    progress.lastAppendsByGroupId.values().forEach(this::closeSession);
  }

  /** A session that stays open expires. */
  private void closeSession(CopyAppend append) {
    run.notifyGroup(
        append.groupId(), FrameType.CLOSE_SESSION, new CloseSessionRequest(append.sessionId()));
  }

  private MessageReader createReader(
      Consumer<FoundMessage> messageHandler, Consumer<Outcome> failureHandler) {
    return new MessageReader(run, reports, request.consumerGroup(), messageHandler, failureHandler);
  }

  private Transfer getNextTransfer() {
    return transfers.get(progress.deliveredCount);
  }

  private static boolean isDiscard(Transfer transfer) {
    return transfer.original() == null && transfer.copy() == null;
  }
}
