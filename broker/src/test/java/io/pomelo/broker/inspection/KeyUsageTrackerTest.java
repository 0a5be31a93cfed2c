package io.pomelo.broker.inspection;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.KeyUsage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyUsageTrackerTest {
  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void upgradeLeavesOnlyTopicsOfTheFirstVersionUntracked(int oldVersion, boolean isUntracked) {
    try (BrokerFixture fixture =
        new BrokerFixture(BrokerFixture.DEFAULT_OPTIONS, BrokerFixture.GROUP_ID, oldVersion)) {
      int topicId = fixture.createTopic("orders", 1).topicId();

      fixture.log.raiseFormatVersion(fixture.getBroker());

      KeyUsage usage =
          fixture
              .executeRequest(
                  new RecordingConnection(),
                  FrameType.GET_KEY_USAGE,
                  body -> body.writeInt(topicId))
              .decodeBody(KeyUsage::decode);
      assertThat(usage.untrackedTopicIds().contains(topicId)).isEqualTo(isUntracked);
    }
  }
}
