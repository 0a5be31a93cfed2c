package io.pomelo.protocol.producer;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProduceBatchTest {
  private static final int LAST = MessageRecord.FLAG_TRANSACTIONAL;
  private static final int CONTINUES = LAST | MessageRecord.FLAG_TRANSACTION_CONTINUES;

  @Test
  void acceptsPlainRecordsBetweenWholeTransactions() {
    assertThatNoException().isThrownBy(() -> validateBatch(5, 0, CONTINUES, LAST, 0, LAST));
  }

  @Test
  void refusesIncompleteTransactionsAndWrongCounts() {
    assertThatThrownBy(() -> validateBatch(1, CONTINUES))
        .hasMessageContaining("ends inside a transaction");
    assertThatThrownBy(() -> validateBatch(2, CONTINUES, 0))
        .hasMessageContaining("non-transactional");
    assertThatThrownBy(() -> validateBatch(2, 0)).hasMessageContaining("recordCount is 2");
    assertThatThrownBy(() -> validateBatch(0)).hasMessageContaining("no record");
  }

  private static void validateBatch(int recordCount, int... recordFlags) {
    ByteBuf body = Unpooled.buffer();
    new ProduceBatch(1, 0, 1, 0, 0, recordCount).encode(body);
    for (int flags : recordFlags) {
      new RecordContent("key", "", Map.of(), new byte[8]).writeRecord(body, 0, flags, 0, 0);
    }
    ProduceBatch.validate(body);
  }
}
