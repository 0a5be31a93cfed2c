package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.metadata.AnnouncedQueues;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Splits of a topic for which its group reports Remoting consumers. */
class SplitDelayTest {
  private final ControllerFixture fixture = ControllerFixture.createWithShards(1);

  @BeforeEach
  void createTopics() {
    fixture.groupBudgetBytes = 256L << 20;
    fixture.createTopic("orders", 3);
    fixture.createTopic("stock", 3);
    int topicId = fixture.getMetadata().getTopic("orders").topicId();
    fixture.reservationHandler =
        callback -> {
          ByteBuf response = Unpooled.buffer();
          Wire.writeList(response, Collections.nCopies(2, 1), Wire::writeVarInt);
          Wire.writeList(response, List.of(topicId), Wire::writeVarInt);
          callback.onResponse(response);
        };
    fixture.runRound();
  }

  @Test
  void splitFollowsItsAnnouncementAfterTheDelay() {
    assertDelayed(4);
    assertThat(readAnnouncement()).isEqualTo("0:4");
    fixture.raiseQueueCount("stock", 4);
    runForSeconds(33);
    assertDelayed(4);
    runForSeconds(2);

    fixture.raiseQueueCount("orders", 4);

    assertThat(getQueueCount()).isEqualTo(4);
    fixture.runUntil(() -> readAnnouncement().isEmpty());
  }

  @Test
  void higherCountRestartsTheDelay() {
    assertDelayed(4);
    runForSeconds(35);

    assertDelayed(5);

    assertThat(readAnnouncement()).isEqualTo("0:5");
  }

  @Test
  void newLeaderKeepsTheAnnouncementAndWithdrawsItIfNoSplitFollows() {
    assertDelayed(4);
    fixture.restartFromCheckpoint();
    runForSeconds(90);
    assertThat(readAnnouncement()).isEqualTo("0:4");

    runForSeconds(10);

    assertThat(readAnnouncement()).isEmpty();
    assertDelayed(4);
  }

  @Test
  void recreatedTopicHasNoAnnouncement() {
    assertDelayed(4);
    fixture.changeMetadata(
        FrameType.DELETE_TOPIC, new DeleteTopicRequest(fixture.newOperationId(), "orders", null));
    fixture.createTopic("orders", 1);

    assertThat(readAnnouncement()).isEmpty();
    fixture.raiseQueueCount("orders", 2);
  }

  @Test
  void rebalanceAnnouncesItsSplitsAndReportsTheWait() {
    fixture.addGroup(1);
    fixture.rebalanceGroups();
    fixture.runUntil(() -> !readAnnouncement().isEmpty());
    runForSeconds(34);
    assertThat(getQueueCount()).isEqualTo(3);
    assertThat(fixture.describeGrowth().waits())
        .extracting(GrowthWait::description)
        .anyMatch(description -> description.contains("split-delay"));

    runForSeconds(2);

    assertThat(getQueueCount()).isEqualTo(4);
    fixture.finishMoves();
    assertThat(readAnnouncement()).isEmpty();
  }

  private void assertDelayed(int queueCount) {
    assertThatThrownBy(() -> fixture.raiseQueueCount("orders", queueCount))
        .hasMessageContaining("waits for split-delay");
    assertThat(getQueueCount()).isEqualTo(3);
  }

  private void runForSeconds(int seconds) {
    long endNanos = fixture.clock.getMonotonicNanos() + seconds * 1_000_000_000L;
    fixture.runUntil(() -> fixture.clock.getMonotonicNanos() >= endNanos);
  }

  private int getQueueCount() {
    return fixture.getMetadata().getTopic("orders").getQueueCount();
  }

  private String readAnnouncement() {
    return AnnouncedQueues.readAnnouncement(fixture.getMetadata(), "orders").formatValue();
  }
}
