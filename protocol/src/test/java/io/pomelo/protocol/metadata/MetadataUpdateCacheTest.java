package io.pomelo.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.security.Principal;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MetadataUpdateCacheTest {
  private final MetadataUpdateCache cache = new MetadataUpdateCache();

  @Test
  void reusesAnEncodingOnlyForTheSameTwoVersions() {
    ClusterMetadata metadata = ClusterMetadata.createInitial(new UUID(1, 2), List.of(), List.of(0));
    for (int topicId = 0; topicId < 3; topicId++) {
      metadata =
          metadata.createTopic(
              topicId,
              "topic-" + topicId,
              TopicConfig.DEFAULT,
              List.of(new QueueRange(0, topicId, 1, HashRange.ALL)));
      Encodable image = cache.getUpdateFor(Principal.NODE, metadata, 0);
      for (long knownVersion : new long[] {1, 0, 2, 1}) {
        Encodable update = cache.getUpdateFor(Principal.NODE, metadata, knownVersion);
        ByteBuf encoded = Unpooled.buffer();
        update.encode(encoded);

        assertThat(MetadataUpdate.decode(encoded)).isEqualTo(metadata.getUpdateSince(knownVersion));
        assertThat(cache.getUpdateFor(Principal.NODE, metadata, knownVersion)).isSameAs(update);
      }
      assertThat(cache.getUpdateFor(Principal.NODE, metadata, 0)).isSameAs(image);
    }
  }
}
