package io.pomelo.rocketmq.producer;

import io.pomelo.connector.message.Envelope;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.SendAge;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RequestCode;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * A decoded send.
 *
 * @param queueNumber the queue that the client selected; negative for any queue
 * @param bodyBytes the size of the body after decompression, or of the whole batch
 * @param messages more than one only in a batch, whose elements are decoded at each access
 */
record SendRequest(
    String topic,
    String producerGroup,
    int queueNumber,
    int maxReconsumeCount,
    int bodyBytes,
    List<RocketMqMessage> messages) {
  /** The heap objects of one message, from its conversion to its part of the response. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  static long readBornTimeMs(RemotingRequest request) {
    return request.getLong(isVerbose(request) ? "bornTimestamp" : "g", SendAge.NO_BORN_TIME);
  }

  /** Returns whether the decoded send can be much larger than its frame. */
  static boolean expandsWhenDecoded(RemotingRequest request) {
    return isBatch(request) || CompressedBodies.isCompressed(readSystemFlags(request));
  }

  /** Returns false only if no message of the send has an order key. It decodes nothing. */
  static boolean mayHaveOrderKey(RemotingRequest request) {
    String properties =
        isBatch(request)
            ? new String(request.getBody(), StandardCharsets.ISO_8859_1)
            : readProperties(request);
    return properties.contains(MessageProperties.SHARDING_KEY);
  }

  static SendRequest decode(RemotingRequest request) {
    boolean isVerbose = isVerbose(request);
    Envelope envelope =
        new Envelope(
            readBornTimeMs(request),
            request.getConnection().getRemoteHost(),
            request.getInt(isVerbose ? "flag" : "h", 0),
            request.getInt(isVerbose ? "reconsumeTimes" : "j", 0));
    RocketMqMessage message =
        new RocketMqMessage(
            envelope,
            MessageProperties.parseProperties(readProperties(request)),
            CompressedBodies.restoreBody(request.getBody(), readSystemFlags(request)));
    int maxReconsumeCount =
        Math.max(
            0,
            request.getInt(
                isVerbose ? "maxReconsumeTimes" : "l", RetryService.DEFAULT_MAX_RECONSUME_COUNT));
    if (request.getHeader().version() < RemotingHeader.VERSION_5_0_0) {
      // An orderly consumer of 4.x does not count the failure after which it gives up.
      maxReconsumeCount--;
    }
    return new SendRequest(
        request.getTopic(),
        request.getGroup(),
        request.getInt(isVerbose ? "queueId" : "e", -1),
        maxReconsumeCount,
        message.getBody().length,
        isBatch(request) ? message.splitBatch() : List.of(message));
  }

  long estimateHeapBytes() {
    return estimateHeapBytes(bodyBytes, messages.size());
  }

  /** A body exists twice until it is acknowledged: in its message, and in the producer's batch. */
  static long estimateHeapBytes(int bodyBytes, int messageCount) {
    return 2L * bodyBytes + (long) MESSAGE_OVERHEAD_BYTES * messageCount;
  }

  /** Only the oldest of the three send requests spells out its field names. */
  private static boolean isVerbose(RemotingRequest request) {
    return request.getCode() == RequestCode.SEND_MESSAGE;
  }

  private static String readProperties(RemotingRequest request) {
    return request.getString(isVerbose(request) ? "properties" : "i", "");
  }

  private static boolean isBatch(RemotingRequest request) {
    return request.getBoolean(isVerbose(request) ? "batch" : "m", false);
  }

  private static int readSystemFlags(RemotingRequest request) {
    return request.getInt(isVerbose(request) ? "sysFlag" : "f", 0);
  }
}
