package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.storage.file.Blocks;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointIndexTest {
  private static final int SEGMENT_SIZE = 8 * Blocks.SIZE;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void sparseIndexKnowsTheTermOfEveryRetainedEntry(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<LogPoint> model = new ArrayList<>(List.of(LogPoint.ORIGIN));
    PointIndex index =
        new PointIndex(
            new LogManifest(SEGMENT_SIZE, new SyncMarker(0, LogPoint.ORIGIN), model, null));
    for (int step = 0; step < 1000; step++) {
      LogPoint last = model.getLast();
      LogPoint chosen = model.get(random.nextInt(model.size()));
      switch (random.nextInt(40)) {
        case 0 -> {
          index.truncateAfter(chosen);
          model.removeIf(point -> point.index() > chosen.index());
        }
        case 1 -> {
          index.deletePrefix(chosen.endPosition());
          assertThat(index.getStart().endPosition())
              .isBetween(chosen.endPosition() - SEGMENT_SIZE, chosen.endPosition());
          model.subList(0, model.indexOf(index.getStart())).clear();
        }
        case 2 ->
            index =
                new PointIndex(
                    new LogManifest(
                        SEGMENT_SIZE,
                        new SyncMarker(0, last),
                        index.copyPoints(last.index()),
                        null));
        default -> {
          model.add(
              new LogPoint(
                  last.term() + (random.nextInt(6) == 0 ? 1 : 0),
                  last.index() + 1,
                  last.endPosition() + random.nextLong(1, 4) * Blocks.SIZE,
                  random.nextInt()));
          index.append(model.getLast());
        }
      }
      for (LogPoint point : model) {
        assertThat(index.getTerm(point.index())).isEqualTo(point.term());
      }
      assertThat(index.getTerm(model.getFirst().index() - 1)).isEqualTo(-1);
      assertThat(index.getTerm(model.getLast().index() + 1)).isEqualTo(-1);
    }
  }
}
