package io.pomelo.controller.operation;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.metadata.MoveDeadLettersRequest.Location;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.record.GlobalRecordId;
import java.util.Set;
import java.util.function.Consumer;

/** Reads single messages for an operation, from the queues that have them now. */
final class MessageReader {
  private static final Set<ErrorCode> FINAL_ERRORS =
      Set.of(
          ErrorCode.QUEUE_SEALED,
          ErrorCode.TOPIC_NOT_FOUND,
          ErrorCode.MESSAGE_NOT_FOUND,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.STORAGE_FAILURE);

  private final OperationRun run;
  private final GroupReports reports;
  private final String consumerGroup;
  private final Consumer<FoundMessage> messageHandler;
  private final Consumer<Outcome> failureHandler;

  /**
   * One of the handlers runs for each read. A message lists its delivery to {@code consumerGroup}.
   */
  MessageReader(
      OperationRun run,
      GroupReports reports,
      String consumerGroup,
      Consumer<FoundMessage> messageHandler,
      Consumer<Outcome> failureHandler) {
    this.run = run;
    this.reports = reports;
    this.consumerGroup = consumerGroup;
    this.messageHandler = messageHandler;
    this.failureHandler = failureHandler;
  }

  static Outcome describeDeletion(String topicName) {
    return new Outcome(ErrorCode.TOPIC_NOT_FOUND, "topic '" + topicName + "' was deleted");
  }

  void readMessage(Location location, int maxBodyBytes) {
    TopicMetadata topic = location.findTopic(run.getMetadata());
    if (topic == null) {
      failureHandler.accept(describeDeletion(location.topicName()));
      return;
    }
    Consumer<Outcome> retryOrFail =
        failure -> {
          TopicMetadata current = location.findTopic(run.getMetadata());
          if (ProgressStep.isLayoutOutdated(failure)
              || current == null
              || current.layoutVersion() != topic.layoutVersion()) {
            run.awaitLayoutChange(
                topic.name(), topic.layoutVersion(), () -> readMessage(location, maxBodyBytes));
          } else {
            failureHandler.accept(failure);
          }
        };
    int groupId = topic.routeKey(location.placementHash()).groupId();
    // A group that lacks the layout would report a new queue as empty.
    run.awaitCondition(
        "broker group " + groupId,
        () ->
            reports.hasApplied(groupId, topic.layoutVersion())
                || run.getMetadata().getTopology().findGroup(groupId) == null,
        () ->
            readPage(
                groupId,
                createSearch(
                    topic,
                    location.placementHash(),
                    MessageFilter.ANY,
                    location.offset(),
                    maxBodyBytes),
                found -> {
                  if (found.offset() == location.offset()) {
                    messageHandler.accept(found);
                  } else {
                    retryOrFail.accept(describeAbsence());
                  }
                },
                retryOrFail));
  }

  /** Finds a message that has just been stored, unless its queue has moved since. */
  void findRecord(TopicMetadata topic, long keyHash, GlobalRecordId id) {
    if (topic.routeKey(keyHash).groupId() == id.groupId()) {
      readPage(
          id.groupId(),
          createSearch(topic, keyHash, id.recordId(), 0, 0),
          messageHandler,
          failureHandler);
    } else {
      failureHandler.accept(describeAbsence());
    }
  }

  private FindMessagesRequest createSearch(
      TopicMetadata topic, long keyHash, long recordId, long firstOffset, int maxBodyBytes) {
    return new FindMessagesRequest(
            FindMessagesRequest.Source.QUEUE,
            topic.routeKey(keyHash).getQueueId(keyHash),
            new MessageFilter(topic.topicId(), KeyHash.NO_KEY, recordId, 0, Long.MAX_VALUE),
            new Cursor(firstOffset, 0),
            /* maxCount= */ 1,
            maxBodyBytes)
        .withConsumerGroup(consumerGroup);
  }

  private void readPage(
      int groupId,
      FindMessagesRequest search,
      Consumer<FoundMessage> matchHandler,
      Consumer<Outcome> errorHandler) {
    run.callGroup(
        groupId,
        FrameType.FIND_MESSAGES,
        search,
        body -> {
          Page<FoundMessage> page = Page.decode(body, FoundMessage::decode);
          Cursor next = page.next();
          if (!page.items().isEmpty()) {
            return () -> matchHandler.accept(page.items().getFirst());
          }
          return next == null
              ? () -> errorHandler.accept(describeAbsence())
              : () -> readPage(groupId, search.withPage(next, 1), matchHandler, errorHandler);
        },
        FINAL_ERRORS,
        errorHandler);
  }

  private static Outcome describeAbsence() {
    return new Outcome(ErrorCode.MESSAGE_NOT_FOUND, "the message has expired");
  }
}
