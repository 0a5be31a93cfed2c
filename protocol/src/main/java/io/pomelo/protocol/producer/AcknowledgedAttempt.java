package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;

/**
 * The attempt whose acknowledgement has returned a recall handle. The handle contains it.
 *
 * @param bornAtMs by the client's clock
 * @param acknowledgedAtMs by the clocks of a broker group
 * @param keyHash that of the order key, or {@link KeyHash#NO_KEY}
 */
public record AcknowledgedAttempt(
    AttemptIdentity identity, long bornAtMs, long acknowledgedAtMs, long keyHash)
    implements Encodable {
  public static final int SIZE = 52;

  public static AcknowledgedAttempt decode(ByteBuf source) {
    return new AcknowledgedAttempt(
        AttemptIdentity.decode(source), source.readLong(), source.readLong(), source.readLong());
  }

  /**
   * Returns the broker groups that can store another attempt of the call. Without a key, a retry
   * can use any queue.
   */
  public List<Integer> listCandidateGroupIds(TopicMetadata topic) {
    return topic.listAllRanges().stream()
        .filter(
            range ->
                keyHash == KeyHash.NO_KEY
                    || range.hashRange().contains(KeyHash.getRoutingHash(keyHash)))
        .map(QueueRange::groupId)
        .distinct()
        .toList();
  }

  @Override
  public void encode(ByteBuf target) {
    identity.encode(target);
    target.writeLong(bornAtMs).writeLong(acknowledgedAtMs).writeLong(keyHash);
  }
}
