package io.pomelo.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZipfSamplerTest {
  private static final int DRAW_COUNT = 1_000_000;

  @ParameterizedTest
  @CsvSource({"1,1", "2,3", "7,0", "300,1", "300,0.7", "50,10"})
  void drawsEachIndexWithItsProbability(int count, double exponent) {
    ZipfSampler sampler = new ZipfSampler(count, exponent);
    SplittableRandom random = new SplittableRandom(1);
    double[] drawCounts = new double[count];
    for (int i = 0; i < DRAW_COUNT; i++) {
      drawCounts[sampler.drawIndex(random)]++;
    }
    double totalWeight =
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    for (int rank = 1; rank <= count; rank++) {
      double expected = DRAW_COUNT * Math.pow(rank, -exponent) / totalWeight;
      assertThat(drawCounts[rank - 1])
          .as("rank %d", rank)
          .isCloseTo(expected, within(5 * Math.sqrt(expected) + 1));
    }
  }
}
