package io.pomelo.bench.generator;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Draws index {@code i} with a probability proportional to {@code (i + 1)^-exponent}. Immutable.
 */
final class ZipfSampler {
  private final double[] cumulativeWeights;

  ZipfSampler(int count, double exponent) {
    cumulativeWeights = new double[count];
    double total = 0;
    for (int index = 0; index < count; index++) {
      total += Math.pow(index + 1.0, -exponent);
      cumulativeWeights[index] = total;
    }
  }

  int drawIndex(RandomGenerator random) {
    double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, point);
    return index >= 0 ? index : -index - 1;
  }
}
