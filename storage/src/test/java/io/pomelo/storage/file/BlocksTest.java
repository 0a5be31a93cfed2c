package io.pomelo.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlocksTest {
  @ParameterizedTest
  @ValueSource(ints = {Blocks.SIZE, 1 << 20, (2 << 20) + Blocks.SIZE, 4 << 20})
  void allocatesAlignedZeroedWritableBuffer(int capacity) {
    ByteBuffer buffer = Blocks.allocateAligned(capacity);

    assertThat(buffer.alignmentOffset(0, Blocks.SIZE)).isZero();
    assertThat(buffer).isEqualTo(ByteBuffer.allocate(capacity));
    assertThat(buffer.put(capacity - 1, (byte) 7).get(capacity - 1)).isEqualTo((byte) 7);
  }
}
