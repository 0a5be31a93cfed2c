package io.pomelo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShardedLongMapTest {
  @Test
  void snapshotsKeepTheirContentWhileTheMapChanges() {
    RandomGenerator random = new SplittableRandom(1);
    ShardedLongMap map = new ShardedLongMap();
    NavigableMap<Long, Long> model = new TreeMap<>();
    Map<ShardedLongMap, NavigableMap<Long, Long>> modelsBySnapshot = new HashMap<>();
    for (long step = 1; step <= 100_000; step++) {
      long key = random.nextLong(-10_000, 10_000);
      if (random.nextInt(3) == 0) {
        assertThat(map.remove(key))
            .isEqualTo(Objects.requireNonNullElse(model.remove(key), ShardedLongMap.MISSING_VALUE));
      } else {
        map.put(key, step);
        model.put(key, step);
      }
      if (step % 20_000 == 0) {
        modelsBySnapshot.put(map.takeSnapshot(), new TreeMap<>(model));
      }
    }

    assertThat(modelsBySnapshot)
        .hasSize(5)
        .allSatisfy(
            (snapshot, expected) -> {
              long[] keys = snapshot.listSortedKeys();
              assertThat(snapshot.getSize()).isEqualTo(expected.size());
              assertThat(Arrays.stream(keys).boxed().toList())
                  .isEqualTo(List.copyOf(expected.keySet()));
              assertThat(Arrays.stream(keys).map(snapshot::get).boxed().toList())
                  .isEqualTo(List.copyOf(expected.values()));
            });
  }

  @Test
  void mapIsUsableAfterItsShardsHaveSplitAndEmptied() {
    ShardedLongMap map = new ShardedLongMap();
    long[] keys = LongStream.range(0, 50_000).map(index -> index << 12).toArray();
    for (int round = 0; round < 2; round++) {
      Arrays.stream(keys).forEach(key -> map.put(key, key));
      ShardedLongMap snapshot = map.takeSnapshot();

      assertThat(Arrays.stream(keys).map(map::remove).toArray()).isEqualTo(keys);
      assertThat(map.listSortedKeys()).isEmpty();
      assertThat(snapshot.listSortedKeys()).isEqualTo(keys);
    }
  }
}
