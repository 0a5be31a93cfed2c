package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An unacknowledged backlog takes 80% of a quota with the policy drop, and nothing is added. */
class MoveSizeLimitTest {
  private static final int QUOTA_BYTES = 4 << 20;
  private static final int MESSAGE_COUNT = 20_000;
  private static final int BATCH_SIZE = 500;

  /** With the header and the key, a record has 168 bytes. */
  private static final String BODY = "x".repeat(119);

  private final MoveCluster cluster = new MoveCluster(1);
  private final MoveClient client = new MoveClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void backlogBelowItsQuotaIsRetainedWithoutAMove() {
    sendBacklog();

    assertBacklogIsRetained();
  }

  @Test
  @ExpectedFailure(bug = "move-enlarges-records-and-drops", message = "unexpired messages")
  void backlogBelowItsQuotaIsRetainedAfterAMove() {
    sendBacklog();

    cluster.moveShard(0, 1);

    assertBacklogIsRetained();
  }

  private void sendBacklog() {
    cluster.alterTopic(TopicConfig.DEFAULT.withBacklogQuota(QUOTA_BYTES, BacklogPolicy.DROP));
    for (int count = 0; count < MESSAGE_COUNT; count += BATCH_SIZE) {
      client.sendBatch(
          "a", topic -> Collections.nCopies(BATCH_SIZE, TestMessage.of(topic, "a", BODY)));
    }
  }

  private void assertBacklogIsRetained() {
    cluster.runForMs(10_000);
    int messageCount = cluster.readBodies().size();
    assertThat(messageCount).as("unexpired messages").isEqualTo(MESSAGE_COUNT);
  }
}
