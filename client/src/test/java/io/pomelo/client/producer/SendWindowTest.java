package io.pomelo.client.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.Limits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow();

  @Test
  void limitsBothBatchesAndBytes() {
    assertThat(window.hasCapacity(31, 31L * Batch.FULL_BYTES)).isTrue();
    assertThat(window.hasCapacity(32, 32)).isFalse();
    assertThat(window.hasCapacity(2, 2L * Limits.MAX_BODY_BYTES)).isFalse();
  }

  @Test
  void shrinksToOneBatchUnderOverloadAndGrowsAgain() {
    IntStream.range(0, 10).forEach(i -> window.recordOverload(Long.MAX_VALUE));

    assertThat(window.hasCapacity(0, 0)).isTrue();
    assertThat(window.hasCapacity(1, 1)).isFalse();

    window.recordSuccess();

    assertThat(window.hasCapacity(1, 1)).isTrue();
    assertThat(window.hasCapacity(2, 2)).isFalse();
  }

  @Test
  void overloadHalvesTheUnansweredBytesForManyBatches() {
    window.recordOverload(4L * Batch.FULL_BYTES);
    IntStream.range(0, 30).forEach(i -> window.recordSuccess());

    assertThat(window.hasCapacity(2, 2L * Batch.FULL_BYTES)).isFalse();

    IntStream.range(0, 10).forEach(i -> window.recordSuccess());
    assertThat(window.hasCapacity(3, 3L * Batch.FULL_BYTES)).isTrue();
  }
}
