package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * DESCRIBE_LOAD, which a group's leader answers with a {@link GroupLoad}.
 *
 * @param topicId {@link #ALL_TOPICS}, or the only topic, for which the response names the hottest
 *     keys
 * @param maxSampleCount the number of newest samples to use at most
 */
public record DescribeLoadRequest(int topicId, int maxSampleCount) implements Encodable {
  public static final int ALL_TOPICS = -1;

  /** A replica keeps no more samples than this. */
  public static final int MAX_SAMPLE_COUNT = 8192;

  public static DescribeLoadRequest decode(ByteBuf source) {
    return new DescribeLoadRequest(source.readInt(), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target.writeInt(topicId), maxSampleCount);
  }
}
