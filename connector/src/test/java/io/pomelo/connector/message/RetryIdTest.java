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

    DeliveryOrigin origin = new DeliveryOrigin("orders", 3, 5, "original");
    Map<String, String> delivered = Map.of(DeliveryOrigin.PROPERTY, origin.formatProperty());

    assertThat(
            Stream.of(
                origin,
                DeliveryOrigin.ofOwnCopy("orders", delivered),
                DeliveryOrigin.ofOwnCopy("payments", delivered)))
        .map(source -> source.createCopy(failed, 1))
        .map(copy -> MessageOrigin.fromRetry(copy.getProperties(), "copy", 0).messageId())
        .containsExactly("original", "original", "unique-key");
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
