package io.pomelo.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MinRetentionEncodingTest {
  private static final TopicConfig GUARANTEED = TopicConfig.DEFAULT.withMinRetentionMs(5000);
  private static final ClusterMetadata INITIAL =
      ClusterMetadata.createInitial(
          new UUID(1, 2), List.of(new NodeMetadata(0, 0, "node:7400", "node:7401")), List.of(0));

  @Test
  void clientReceivesTheSettingInADelta() {
    MetadataUpdate delta = createTopic(GUARANTEED).getUpdateSince(INITIAL.getVersion());

    ClusterMetadata copy =
        ClusterMetadata.EMPTY_FOR_CLIENT
            .applyUpdate(INITIAL.getUpdateSince(0))
            .applyUpdate(MetadataUpdate.decode(encodeValue(delta)));

    assertThat(copy.getTopic("audit").config()).isEqualTo(GUARANTEED);
  }

  /** Release 0.3.0 ignores unknown flags, and the bytes after the fields that it knows. */
  @Test
  void settingOnlyAddsAFlagAndASuffix() {
    byte[] plain = ByteBufUtil.getBytes(encodeValue(createTopic(TopicConfig.DEFAULT)));
    int flagsIndex = 2 * Long.BYTES + 3;
    plain[flagsIndex] = (byte) (plain[flagsIndex] | 8);

    assertThat(ByteBufUtil.getBytes(encodeValue(createTopic(GUARANTEED)))).startsWith(plain);
  }

  @Test
  void alterRequestCanRemoveTheSetting() {
    AlterTopicRequest request =
        new AlterTopicRequest(new UUID(0, 1), "audit", null, null, null, null, null, null)
            .withMinRetentionMs(0L);

    assertThat(AlterTopicRequest.decode(encodeValue(request)).overrideSettings(GUARANTEED))
        .isEqualTo(TopicConfig.DEFAULT);
  }

  private static ClusterMetadata createTopic(TopicConfig config) {
    return INITIAL.createTopic(0, "audit", config, List.of(new QueueRange(0, 0, 1, HashRange.ALL)));
  }

  private static ByteBuf encodeValue(Encodable value) {
    ByteBuf buffer = Unpooled.buffer();
    value.encode(buffer);
    return buffer;
  }
}
