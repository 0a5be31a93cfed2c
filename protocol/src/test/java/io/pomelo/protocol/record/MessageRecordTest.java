package io.pomelo.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.PomeloException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessageRecordTest {
  private static final int INDEX = 3;

  @Test
  void fieldsRoundTripAtAnyBufferIndex() {
    ByteBuf buffer = writeSampleRecord();

    assertThat(MessageRecord.validate(buffer, INDEX)).isEqualTo(buffer.writerIndex() - INDEX);
    assertThat(MessageRecord.getQueueId(buffer, INDEX)).isEqualTo(7);
    assertThat(MessageRecord.getKey(buffer, INDEX)).isEqualTo("订单-1");
    assertThat(MessageRecord.getTag(buffer, INDEX)).isEqualTo("paid");
    assertThat(MessageRecord.getProperties(buffer, INDEX)).isEqualTo(Map.of("région", ""));
    assertThat(MessageRecord.getBody(buffer, INDEX)).containsExactly(1, 2, 3);
    assertThat(MessageRecord.getDeliverAtMs(buffer, INDEX)).isEqualTo(2000);
    assertThat(MessageRecord.getCreatedAtMs(buffer, INDEX)).isEqualTo(1000);
  }

  @Test
  void everyBitFlipAndTruncationIsRefused() {
    ByteBuf original = writeSampleRecord();
    for (int index = INDEX; index < original.writerIndex(); index++) {
      ByteBuf truncated = original.copy(0, index);
      assertThatThrownBy(() -> MessageRecord.validate(truncated, INDEX))
          .isInstanceOf(PomeloException.class);
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        ByteBuf damaged = original.copy().setByte(index, original.getByte(index) ^ (1 << bit));
        assertThatThrownBy(() -> MessageRecord.validate(damaged, INDEX))
            .isInstanceOf(PomeloException.class);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"12,flags", "14,exceed", "16,key hash", "24,negative", "40,tag hash", "44,exceed"})
  void invalidHeaderFieldIsRefusedDespiteAValidChecksum(int offset, String expectedCause) {
    ByteBuf buffer = writeSampleRecord();
    buffer.setByte(INDEX + offset, buffer.getByte(INDEX + offset) ^ 0x80);
    buffer.setInt(
        INDEX + MessageRecord.CHECKSUM_OFFSET, MessageRecord.computeChecksum(buffer, INDEX));

    assertThatThrownBy(() -> MessageRecord.validate(buffer, INDEX))
        .hasMessageContaining(expectedCause);
  }

  @Test
  void limitErrorNamesTheValueAndTheLimit() {
    assertThatThrownBy(() -> new RecordContent("é".repeat(513), "", Map.of(), new byte[0]))
        .hasMessage("key size is 1026 bytes, above the limit of 1024 bytes");
  }

  private static ByteBuf writeSampleRecord() {
    ByteBuf buffer = Unpooled.buffer().writeZero(INDEX);
    new RecordContent("订单-1", "paid", Map.of("région", ""), new byte[] {1, 2, 3})
        .writeRecord(buffer, 7, MessageRecord.FLAG_TRANSACTIONAL, 2000, 1000);
    return buffer;
  }
}
