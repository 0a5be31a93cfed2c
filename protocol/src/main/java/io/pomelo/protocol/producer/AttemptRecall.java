package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * One item of RECALL_ATTEMPTS. Its result is a {@link RecallResult}.
 *
 * @param metadataVersion that of the metadata by which the node has selected the broker groups
 * @param deliverAtMs the due time of the recalled timer
 */
public record AttemptRecall(
    String topic, long metadataVersion, long deliverAtMs, AcknowledgedAttempt attempt)
    implements Encodable {
  public static final int MAX_ITEMS = 512;

  public static List<AttemptRecall> decodeList(ByteBuf source) {
    return Wire.readList(
        source,
        MAX_ITEMS,
        item ->
            new AttemptRecall(
                Wire.readString(item),
                item.readLong(),
                item.readLong(),
                AcknowledgedAttempt.decode(item)));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, topic);
    target.writeLong(metadataVersion).writeLong(deliverAtMs);
    attempt.encode(target);
  }
}
