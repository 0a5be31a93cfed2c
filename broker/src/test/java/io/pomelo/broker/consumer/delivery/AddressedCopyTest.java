package io.pomelo.broker.consumer.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.AddressedCopy;
import io.pomelo.protocol.record.MessageRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AddressedCopyTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);

  @Test
  void onlyTheAddresseeReceivesACopyWhateverItsFilter() {
    TestStream addressee = openStream("stock", List.of("new"));
    TestStream other = openStream("reports", List.of());

    fixture.newProducer("").send(createMessage("first", "", Map.of()));
    fixture
        .newProducer("")
        .send(
            createMessage("copy", AddressedCopy.TAG, Map.of(AddressedCopy.ADDRESSEE, "stock")),
            createMessage("ordinary", AddressedCopy.TAG, Map.of()));
    fixture.advanceMs(100);

    assertThat(addressee.takeBodies()).contains("copy").doesNotContain("first");
    assertThat(other.takeBodies()).containsExactly("first", "ordinary");
    assertThat(openStream("later", List.of()).takeBodies()).containsExactly("first", "ordinary");
    assertThat(TestEntry.fetchEntries(fixture, FetchRequest.withoutGroup(0, 1, 1000)))
        .containsExactly(TestEntry.ofGap(0, 1, 2), TestEntry.ofRecord(0, 2, "ordinary"));
    FetchRequest connectorFetch =
        new FetchRequest(
            FetchRequest.NO_MEMBERSHIP,
            FetchRequest.ALL_COPIES_EPOCH,
            0,
            1,
            2,
            KeyHash.NO_KEY,
            1000);
    assertThat(TestEntry.fetchEntries(fixture, connectorFetch))
        .containsExactly(TestEntry.ofRecord(0, 1, "copy"));
  }

  private TestStream openStream(String consumerGroup, List<String> tags) {
    return TestMember.joinGroup(
            fixture,
            TestMember.newJoinRequest(consumerGroup, 1, StartPosition.EARLIEST, tags, orders))
        .openStream(TestStream.UNLIMITED_CREDIT);
  }

  private static TestMessage createMessage(
      String body, String tag, Map<String, String> properties) {
    return new TestMessage(0, "key", tag, body, MessageRecord.NOT_DELAYED, 0, properties);
  }
}
