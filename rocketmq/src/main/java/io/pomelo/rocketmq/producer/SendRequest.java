package io.pomelo.rocketmq.producer;

import io.pomelo.rocketmq.message.CompressedBodies;
import io.pomelo.rocketmq.message.Envelope;
import io.pomelo.rocketmq.message.HostAddress;
import io.pomelo.rocketmq.message.MessageProperties;
import io.pomelo.rocketmq.message.RocketMqMessage;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RequestCode;
import java.util.List;

/**
 * A decoded send.
 *
 * @param queueNumber the queue that the client selected; negative for any queue
 * @param messages more than one only in a batch
 */
record SendRequest(
    String topic,
    String producerGroup,
    int queueNumber,
    int maxReconsumeCount,
    List<RocketMqMessage> messages) {
  static SendRequest decode(RemotingRequest request) {
    // Only the oldest of the three send requests spells out its field names.
    boolean isVerbose = request.getCode() == RequestCode.SEND_MESSAGE;
    Envelope envelope =
        new Envelope(
            request.getLong(isVerbose ? "bornTimestamp" : "g", 0),
            HostAddress.of(request.getConnection().getRemoteAddress()),
            request.getInt(isVerbose ? "flag" : "h", 0),
            request.getInt(isVerbose ? "reconsumeTimes" : "j", 0));
    RocketMqMessage message =
        new RocketMqMessage(
            envelope,
            MessageProperties.parseProperties(
                request.getString(isVerbose ? "properties" : "i", "")),
            CompressedBodies.restoreBody(
                request.getBody(), request.getInt(isVerbose ? "sysFlag" : "f", 0)));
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
        request.getBoolean(isVerbose ? "batch" : "m", false)
            ? message.splitBatch()
            : List.of(message));
  }

  /** Returns the size of the bodies after decompression. */
  int countStoredBytes() {
    int byteCount = 0;
    for (int i = 0; i < messages.size(); i++) {
      byteCount += messages.get(i).getBody().length;
    }
    return byteCount;
  }
}
