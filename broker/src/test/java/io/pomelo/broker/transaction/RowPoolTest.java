package io.pomelo.broker.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowPoolTest {
  @Test
  void freeingTheLastRowReleasesThePagesButNotThoseOfASnapshot() {
    RowPool pool = new RowPool(2);
    int[] rows = IntStream.range(0, 5000).map(_ -> pool.allocateRow()).toArray();
    Arrays.stream(rows).forEach(row -> pool.set(row, 1, row));
    RowPool snapshot = pool.takeSnapshot();

    Arrays.stream(rows).forEach(pool::freeRow);

    assertThat(pool.getCapacity()).isLessThan(1000);
    assertThat(IntStream.range(0, 5000).map(_ -> pool.allocateRow()).toArray()).isEqualTo(rows);
    Arrays.stream(rows).forEach(row -> pool.set(row, 1, -1));
    assertThat(Arrays.stream(rows).map(row -> snapshot.getInt(row, 1)).toArray()).isEqualTo(rows);
  }
}
