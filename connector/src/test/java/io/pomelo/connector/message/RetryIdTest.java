package io.pomelo.connector.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.protocol.record.RecordContent;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A retry that another kind of consumer receives. */
class RetryIdTest {
  private static final MessageId COPY_ID = new MessageId(new UUID(1, 1), 0, 4096);

  @Test
  void nativeRetryKeepsItsIdForAStockConsumer() {
    assertThat(convertCopy(/* isRetry= */ true).getProperty(MessageProperties.UNIQUE_KEY))
        .isEqualTo("original");
  }

  @Test
  void deadLetterHasItsOwnId() {
    assertThat(convertCopy(/* isRetry= */ false).getProperty(MessageProperties.UNIQUE_KEY))
        .isEqualTo(COPY_ID.toString());
  }

  @Test
  void stockRetryKeepsItsIdForANativeConsumer() {
    RocketMqMessage failed =
        RocketMqMessage.fromNative(() -> "unique-key", "", "", Map.of(), 0, new byte[0]);

    RocketMqMessage ownCopy = failed.createRetryCopy("orders", 1);
    RocketMqMessage sentBack = failed.createRetryCopy("orders", 1).setOriginalId("original");

    assertThat(Stream.of(ownCopy, sentBack))
        .map(copy -> MessageOrigin.fromRetry(copy.getProperties(), "copy", 0).messageId())
        .containsExactly("unique-key", "original");
  }

  private static RocketMqMessage convertCopy(boolean isRetry) {
    ByteBuf record = Unpooled.buffer();
    new RecordContent(
            "",
            "",
            Map.of(MessageOrigin.TOPIC, "orders", MessageOrigin.MESSAGE_ID, "original"),
            new byte[0])
        .writeRecord(record, 0, 0, 0, 0);
    return RocketMqMessage.fromRecord(record, 0, COPY_ID, isRetry);
  }
}
