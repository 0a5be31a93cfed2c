package io.pomelo.client.consumer.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetSetTest {
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 95", "3, 20", "2000000000, 50"})
  void matchesASortedSet(int maxStep, int removalPercent) {
    Random random = new Random(1);
    OffsetSet offsets = new OffsetSet();
    NavigableSet<Long> expected = new TreeSet<>();
    long endOffset = 0;
    for (int step = 1; step <= 20_000; step++) {
      endOffset += 1 + random.nextInt(maxStep);
      offsets.add(endOffset - 1);
      expected.add(endOffset - 1);
      long probe = random.nextLong(endOffset);
      assertThat(offsets.contains(probe)).isEqualTo(expected.contains(probe));
      if (random.nextInt(100) < removalPercent) {
        long member = expected.ceiling(probe);
        offsets.remove(member);
        expected.remove(member);
      }
      if (step % 200 == 0) {
        assertThat(offsets.getComplement(endOffset))
            .isEqualTo(computeComplement(expected, endOffset));
      }
    }
  }

  private static QueueProgress computeComplement(NavigableSet<Long> members, long endOffset) {
    List<OffsetRange> ranges =
        members.stream()
            .map(
                member ->
                    new OffsetRange(
                        member + 1, Objects.requireNonNullElse(members.higher(member), endOffset)))
            .filter(range -> range.startOffset() < range.endOffset())
            .toList();
    return new QueueProgress(members.isEmpty() ? endOffset : members.first(), ranges);
  }

  @Test
  void removesAllMembersBeforeAnOffset() {
    OffsetSet set = new OffsetSet();
    LongStream.range(0, 10_000).forEach(i -> set.add(2 * i));

    for (long endOffset : new long[] {0, 4097, 19_990, 20_000}) {
      set.removeBefore(endOffset);
      assertThat(LongStream.range(0, 20_000))
          .allMatch(offset -> set.contains(offset) == (offset >= endOffset && offset % 2 == 0));
    }
  }
}
