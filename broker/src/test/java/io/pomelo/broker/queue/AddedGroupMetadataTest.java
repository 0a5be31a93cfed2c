package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import org.junit.jupiter.api.Test;

class AddedGroupMetadataTest {
  @Test
  void addedGroupServesNoMetadataFromBeforeItsAddition() {
    int bootstrapGroupId = BrokerFixture.GROUP_ID + 1;
    try (BrokerFixture fixture =
        new BrokerFixture(BrokerFixture.DEFAULT_OPTIONS, bootstrapGroupId)) {
      RecordingConnection.Frame response =
          fixture.executeRequest(
              new RecordingConnection(), FrameType.GET_METADATA, new GetMetadataRequest(0));

      assertThat(response.errorCode()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    }
  }
}
