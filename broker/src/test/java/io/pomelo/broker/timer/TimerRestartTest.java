package io.pomelo.broker.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.retention.BrokerGroup;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.raft.simulation.SimulatedNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restart must read before it can deliver timers. */
final class TimerRestartTest {
  @ParameterizedTest
  @ValueSource(longs = {20_000, 1_800_000})
  void bodiesThatPrecedeARestartAreInMemoryWhenTheyFire(long delayMs) {
    try (TimerFixture timers = new TimerFixture()) {
      List<CancelTimersRequest.Timer> handles = timers.sendDelayed(5000, _ -> delayMs);
      timers.node.publishCheckpoint();
      timers.node.restart();
      timers.node.storage.evictCache();
      timers.node.storage.setDamaged(true);

      timers.advanceTo(delayMs);

      int size = MessageRecord.HEADER_SIZE + ("order" + delayMs).length();
      assertThat(handles)
          .filteredOn(
              timer ->
                  timers
                      .node
                      .getBroker()
                      .getRecordReader()
                      .copyCached(
                          timers.node.toPosition(timer.position()), size, Unpooled.buffer()))
          .hasSizeGreaterThan(4900);
    }
  }

  @Test
  void checkpointsBoundTheReplayWhileATimerRetainsTheLog() {
    BrokerGroup brokers = new BrokerGroup();
    TopicMetadata topic = brokers.createTopic("timeouts", TopicConfig.DEFAULT);
    TestMessage timer =
        TestMessage.of(topic, "a", "x".repeat(48 << 10))
            .withDeliverAtMs(brokers.getWallTimeMs() + 1_800_000);
    brokers.producer.send(timer);
    brokers.group.runFor(10_000);
    List<Path> earlierCheckpoints = listCheckpoints(brokers.group.awaitLeader());

    brokers.producer.send(timer);
    brokers.group.runFor(4000);

    assertThat(listCheckpoints(brokers.group.awaitLeader())).isNotEqualTo(earlierCheckpoints);
  }

  private static List<Path> listCheckpoints(SimulatedNode<Broker> node) {
    return node.getFileSystem().listFilesRecursively(SimulatedNode.DIRECTORY).stream()
        .filter(file -> file.toString().contains("checkpoint-"))
        .toList();
  }
}
