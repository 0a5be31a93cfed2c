package io.pomelo.protocol.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.PomeloException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueueProgressTest {
  @Test
  void mergeEqualsTheUnionOfOffsetSetsAndSurvivesEncoding() {
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      long first = random.nextLong();
      long second = random.nextLong() >>> random.nextInt(Long.SIZE);
      ByteBuf encoded = Unpooled.buffer();

      toProgress(first).mergeWith(toProgress(second)).encode(encoded);

      assertThat(QueueProgress.decode(encoded)).isEqualTo(toProgress(first | second));
    }
  }

  @Test
  void keepsOnlyTheLowestRanges() {
    List<OffsetRange> ranges =
        LongStream.rangeClosed(1, 2000).mapToObj(i -> new OffsetRange(2 * i, 2 * i + 1)).toList();

    assertThat(new QueueProgress(0, ranges).ranges())
        .isEqualTo(ranges.subList(0, QueueProgress.MAX_RANGE_COUNT));
  }

  @ParameterizedTest
  @CsvSource({"-1, 5, 6", "5, 5, 6", "5, 2, 3", "1, 5, 5", "1, 5, -9223372036854775808"})
  void refusesBoundsThatDoNotAscend(long watermark, long startOffset, long endOffset) {
    ByteBuf encoded = Unpooled.buffer();
    new QueueProgress(watermark, List.of(new OffsetRange(startOffset, endOffset))).encode(encoded);

    assertThatThrownBy(() -> QueueProgress.decode(encoded))
        .isInstanceOf(PomeloException.class)
        .hasMessageStartingWith("malformed frame");
  }

  private static QueueProgress toProgress(long acknowledgedBits) {
    BitSet offsets = BitSet.valueOf(new long[] {acknowledgedBits});
    int watermark = offsets.nextClearBit(0);
    List<OffsetRange> ranges = new ArrayList<>();
    int start = offsets.nextSetBit(watermark);
    while (start >= 0) {
      int end = offsets.nextClearBit(start);
      ranges.add(new OffsetRange(start, end));
      start = offsets.nextSetBit(end);
    }
    return new QueueProgress(watermark, ranges);
  }
}
