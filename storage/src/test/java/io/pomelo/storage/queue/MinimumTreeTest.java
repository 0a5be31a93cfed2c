package io.pomelo.storage.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MinimumTreeTest {
  @Test
  void agreesWithLinearSearchWhileGrowing() {
    MinimumTree tree = new MinimumTree();
    Map<Integer, Long> expected = new HashMap<>();
    Random random = new Random(1);
    for (int step = 1; step <= 5000; step++) {
      int id = random.nextInt(1 + step / 10);
      long value = random.nextInt(4) == 0 ? MinimumTree.NO_VALUE : random.nextInt(10_000);
      tree.setValue(id, value);
      expected.put(id, value);

      assertThat(tree.getMinimum()).isEqualTo(Collections.min(expected.values()));
      assertThat(tree.getValue(tree.findMinimumId())).isEqualTo(tree.getMinimum());
    }
  }
}
