package io.pomelo.connector.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LocalTopicTest {
  @Test
  void sendToAGroupThatTheTopicHasLeftGoesToAnotherGroup() {
    TopicMetadata topic =
        ClusterMetadata.createInitial(
                new UUID(1, 1),
                List.of(new NodeMetadata(0, 0, "127.0.0.1:7400", "127.0.0.1:7401")),
                List.of(0))
            .createTopic(
                0, "orders", TopicConfig.DEFAULT, List.of(new QueueRange(0, 0, 2, HashRange.ALL)))
            .getTopic("orders");

    assertThat(new LocalTopic(topic, 1).selectOpenQueue(3).metadata())
        .isEqualTo(topic.listQueues(0).get(1));
  }
}
