package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OffsetSetTest {
  @Test
  void agreesWithHashSetAndCollapsesWhenGapsClose() {
    SeenOffsets offsets = new SeenOffsets();
    Set<Long> expected = new HashSet<>();
    SplittableRandom random = new SplittableRandom(1);
    while (expected.size() < 500) {
      long offset = random.nextLong(500);
      assertThat(offsets.containsOffset(offset)).isEqualTo(expected.contains(offset));
      assertThat(offsets.addOffset(offset)).isEqualTo(expected.add(offset));
    }
    assertThat(offsets.getRangeCount()).isZero();
  }
}
