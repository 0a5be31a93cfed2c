package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Sends to each key's owner, and sends each cancellation and decision to the group of its id. */
final class MoveClient {
  private static final String PRODUCER_GROUP = "checkout";

  private final MoveCluster cluster;
  private final List<TestProducer> producers;

  MoveClient(MoveCluster cluster) {
    this.cluster = cluster;
    producers =
        new ArrayList<>(
            IntStream.range(0, MoveCluster.GROUP_COUNT).mapToObj(this::openSession).toList());
  }

  private TestProducer openSession(int groupId) {
    return new TestProducer(cluster.getEndpoint(groupId), PRODUCER_GROUP);
  }

  TestProducer getProducer(int groupId) {
    return producers.get(groupId);
  }

  GlobalRecordId sendMessage(String key, String body) {
    return sendTimer(key, body, MessageRecord.NOT_DELAYED);
  }

  GlobalRecordId sendTimer(String key, String body, long dueMs) {
    return sendBatch(
        key, topic -> List.of(TestMessage.of(topic, key, body).withDeliverAtMs(dueMs)));
  }

  GlobalRecordId prepareTransaction(String key, String body, long dueMs) {
    return sendBatch(
        key,
        topic ->
            List.of(
                TestMessage.of(topic, key, body)
                    .withDeliverAtMs(dueMs)
                    .withFlags(MessageRecord.FLAG_TRANSACTIONAL)));
  }

  /**
   * Sends messages of the shard of {@code key} again until its owner stores them, as a producer
   * does.
   */
  GlobalRecordId sendBatch(String key, Function<TopicMetadata, List<TestMessage>> batchFactory) {
    while (true) {
      int groupId = cluster.getOwnerId(key);
      TopicMetadata topic = cluster.getTopic();
      producers.get(groupId).setRequiredMetadataVersion(topic.layoutVersion());
      try {
        ProduceResponse response =
            producers.get(groupId).sendBatch(batchFactory.apply(topic).toArray(TestMessage[]::new));
        if (response.rejections().isEmpty()) {
          return new GlobalRecordId(groupId, response.firstRecordPosition());
        }
        assertThat(response.rejections().getFirst().errorCode())
            .as("%s", response)
            .isEqualTo(ErrorCode.QUEUE_SEALED);
      } catch (PomeloException refusal) {
        assertThat(refusal.getErrorCode())
            .as(refusal.getMessage())
            .isIn(ErrorCode.METADATA_STALE, ErrorCode.SESSION_EXPIRED);
        if (refusal.getErrorCode() == ErrorCode.SESSION_EXPIRED) {
          producers.set(groupId, openSession(groupId));
        }
        cluster.runStep();
      }
    }
  }

  /** Sends one message in a new session, and returns why it is refused, or NONE. */
  ErrorCode trySend(int groupId, TestMessage message) {
    try {
      ProduceResponse response = openSession(groupId).sendBatch(message);
      return response.rejections().isEmpty()
          ? ErrorCode.NONE
          : response.rejections().getFirst().errorCode();
    } catch (PomeloException refusal) {
      return refusal.getErrorCode();
    }
  }

  ErrorCode cancelTimer(GlobalRecordId id, long dueMs) {
    return executeRequest(
        id.groupId(),
        FrameType.CANCEL_TIMERS,
        new CancelTimersRequest(List.of(new CancelTimersRequest.Timer(id.recordId(), dueMs))));
  }

  ErrorCode decideTransaction(GlobalRecordId id, boolean commit) {
    return executeRequest(
        id.groupId(),
        FrameType.DECIDE_TRANSACTIONS,
        new DecideTransactionsRequest(
            List.of(new DecideTransactionsRequest.Decision(id.recordId(), commit))));
  }

  /** Returns the result of the only item, and repeats the request after a retryable refusal. */
  ErrorCode executeRequest(int groupId, FrameType type, Encodable body) {
    while (true) {
      RecordingConnection.Frame response =
          cluster.getEndpoint(groupId).executeRequest(new RecordingConnection(), type, body);
      if (response.errorCode() != ErrorCode.METADATA_STALE) {
        return response
            .decodeBody(results -> Wire.readList(results, Wire::readErrorCode))
            .getFirst();
      }
    }
  }
}
