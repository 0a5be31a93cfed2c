package io.pomelo.broker.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetSearchTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 127, 128, 129, 1000})
  void findsEveryOffset(int messageCount) {
    try (BrokerFixture fixture = new BrokerFixture()) {
      TopicMetadata topic = fixture.createTopic("orders", 1);
      TestProducer producer = fixture.newProducer("");
      List<Long> positions = new ArrayList<>();
      for (int index = 0; index < messageCount; index++) {
        positions.add(fixture.log.getEndPosition());
        producer.send(TestMessage.of(topic, "key", "body"));
      }
      positions.add(fixture.log.getEndPosition());

      List<Long> offsets = new ArrayList<>();
      for (long position : positions) {
        OffsetSearch.findOffset(
            fixture.getBroker().getQueues(),
            0,
            position,
            offsets::add,
            failure -> {
              throw new UncheckedIOException(failure);
            });
        fixture.runUntilIdle();
      }

      assertThat(offsets).isEqualTo(LongStream.rangeClosed(0, messageCount).boxed().toList());
    }
  }
}
