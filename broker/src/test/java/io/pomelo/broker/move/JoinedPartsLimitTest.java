package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.object.MemoryObjectStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A move that brings two parts of a topic into one group deletes nothing that they had apart. */
class JoinedPartsLimitTest {
  private static final long BUDGET_BYTES = 32 << 20;

  /** Each limit holds 100 messages. */
  private static final int RECORD_BYTES = 32 << 10;

  private static final int LIMIT_BYTES = 100 * RECORD_BYTES;

  enum Limit {
    RETENTION_SIZE(TopicConfig.DEFAULT.withRetentionBytes(LIMIT_BYTES)),
    DROP_QUOTA(TopicConfig.DEFAULT.withBacklogQuota(LIMIT_BYTES, BacklogPolicy.DROP));

    @SuppressWarnings("ImmutableEnumChecker")
    private final TopicConfig config;

    Limit(TopicConfig config) {
      this.config = config;
    }
  }

  private MoveCluster cluster = new MoveCluster(1, new BrokerOptions(256L << 20, BUDGET_BYTES));
  private MoveClient client = new MoveClient(cluster);
  private boolean acknowledgesMessages;
  private int movedShardId;

  /** Of the part that stays in group 0. */
  private String residentKey = "";

  /** Of the part that moves from group 1 to group 0. */
  private String movedKey = "";

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void partsWithinTheLimitAreRetainedWhileSendsContinue(Limit limit) {
    divideTopic(limit.config);
    sendToBothParts(80);

    cluster.moveShard(movedShardId, 0);
    assertMessageCounts(80, 80);

    sendToBothParts(15);
    cluster.groups.getFirst().publishCheckpoint();
    cluster.restartGroup(0, /* losesUnappliedCommands= */ false);
    assertMessageCounts(95, 95);
  }

  @ParameterizedTest
  @EnumSource
  void eachPartIsTrimmedAloneUntilNewMessagesExceedTheLimit(Limit limit) {
    divideTopic(limit.config);
    sendToBothParts(80);
    cluster.moveShard(movedShardId, 0);

    sendMessages(movedKey, 40);
    assertMessageCounts(80, 100);
    sendMessages(residentKey, 40);
    assertMessageCounts(100, 100);

    sendMessages(residentKey, 30);
    assertMessageCounts(70, 30);
  }

  @ParameterizedTest
  @EnumSource
  void joinedPartsAreRetainedThroughFurtherMoves(Limit limit) {
    divideTopic(limit.config);
    sendToBothParts(80);

    cluster.moveShard(movedShardId, 0);
    cluster.moveShard(0, 2);
    cluster.moveShard(movedShardId, 2);

    assertMessageCounts(80, 80);
  }

  @Test
  void loweredLimitAppliesToEachPartAtOnce() {
    divideTopic(Limit.DROP_QUOTA.config);
    sendToBothParts(80);
    cluster.moveShard(movedShardId, 0);

    cluster.alterTopic(TopicConfig.DEFAULT.withBacklogQuota(LIMIT_BYTES / 2, BacklogPolicy.DROP));

    assertMessageCounts(50, 50);
  }

  @Test
  void onlyNewMessagesDisplaceABacklogAboveTheAutomaticQuota() {
    // Each part takes 27% of the budget, and the quota is 47%.
    divideTopic(TopicConfig.DEFAULT.withBacklogQuota(0, BacklogPolicy.DROP));
    sendToBothParts(280);

    cluster.moveShard(movedShardId, 0);
    assertMessageCounts(280, 280);
    cluster.restartGroup(0, /* losesUnappliedCommands= */ false);
    assertMessageCounts(280, 280);

    sendToBothParts(20);
    cluster.runForMs(11_000);
    assertThat(cluster.readBodies().size()).isBetween(545, 555);
  }

  @Test
  void archivedPartsAreRetainedUntilNewMessagesExceedTheLimit() {
    divideArchivedTopic();
    sendToBothParts(320);

    cluster.moveShard(movedShardId, 0);
    sendToBothParts(40);
    assertMessageCounts(360, 360);

    sendToBothParts(400);
    cluster.runForMs(11_000);
    assertThat(cluster.readBodies().size()).isBetween(400, 600);
  }

  @Test
  void archivedPartIsRetainedWhenAnotherHasEnteredAndLeftItsGroup() {
    divideArchivedTopic();
    sendToBothParts(100);
    cluster.moveShard(movedShardId, 0);
    // These exceed the local quarter of the budget, so the moved part is uploaded.
    sendMessages(residentKey, 290);
    assertMessageCounts(390, 100);

    cluster.moveShard(movedShardId, 2);
    sendMessages(residentKey, 1);

    assertMessageCounts(391, 100);
  }

  private void divideArchivedTopic() {
    cluster.close();
    cluster =
        new MoveCluster(
            1,
            new BrokerOptions(256L << 20, BUDGET_BYTES),
            /* hasShards= */ true,
            new MemoryObjectStore());
    client = new MoveClient(cluster);
    divideTopic(
        TopicConfig.DEFAULT
            .withBacklogQuota(0, BacklogPolicy.DROP)
            .withRetentionBytes(4L * LIMIT_BYTES));
  }

  private void divideTopic(TopicConfig config) {
    cluster.alterTopic(config);
    acknowledgesMessages = config.backlogPolicy() != BacklogPolicy.DROP;
    movedShardId = cluster.detachHashesFrom(1L << 31);
    cluster.moveShard(movedShardId, 1);
    residentKey = findKey(0);
    movedKey = findKey(1);
  }

  private String findKey(int groupId) {
    return IntStream.range(0, 26)
        .mapToObj(index -> Character.toString('a' + index))
        .filter(key -> cluster.getOwnerId(key) == groupId)
        .findFirst()
        .orElseThrow();
  }

  private void sendToBothParts(int messageCount) {
    for (int count = 0; count < messageCount; count += 5) {
      sendMessages(residentKey, 5);
      sendMessages(movedKey, 5);
    }
  }

  private void sendMessages(String key, int messageCount) {
    String body = "x".repeat(RECORD_BYTES - MessageRecord.HEADER_SIZE - key.length());
    for (int count = 0; count < messageCount; count++) {
      client.sendMessage(key, body);
      cluster.runForMs(20);
    }
    cluster.groups.forEach(BrokerFixture::publishCheckpoint);
    if (acknowledgesMessages) {
      cluster.acknowledgeMessages(cluster.getTopic(), cluster.getOwnerId(key), 0);
    }
  }

  private void assertMessageCounts(long residentCount, long movedCount) {
    cluster.runForMs(11_000);
    List<String> keys = cluster.readDeliveries().stream().map(MoveCluster.Delivery::key).toList();
    assertThat(List.of(residentKey, movedKey))
        .extracting(key -> keys.stream().filter(key::equals).count())
        .as("unexpired messages of the two parts")
        .containsExactly(residentCount, movedCount);
  }
}
