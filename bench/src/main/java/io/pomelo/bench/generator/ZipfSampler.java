package io.pomelo.bench.generator;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws index {@code i} with a probability proportional to {@code (i + 1)^-exponent}. Immutable.
 *
 * <p>It uses the alias method, in which a draw reads one random column of a table: a binary search
 * over many keys would miss the cache several times for each message.
 */
final class ZipfSampler {
  /** Column i yields i with this probability, and its alias otherwise. */
  private final double[] probabilities;

  private final int[] aliases;

  ZipfSampler(int count, double exponent) {
    probabilities =
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray();
    aliases = IntStream.range(0, count).toArray();
    double meanWeight = Arrays.stream(probabilities).sum() / count;
    Arrays.setAll(probabilities, index -> probabilities[index] / meanWeight);
    // The weights decrease, so the columns above 1 come first and fill the others from the end. A
    // donor that falls below 1 is filled by the next one.
    int donor = 0;
    for (int column = count - 1; column > donor; column--) {
      fillColumn(column, donor);
      for (; donor + 1 < column && probabilities[donor] < 1; donor++) {
        fillColumn(donor, donor + 1);
      }
    }
  }

  int drawIndex(RandomGenerator random) {
    int column = random.nextInt(aliases.length);
    return random.nextDouble() < probabilities[column] ? column : aliases[column];
  }

  private void fillColumn(int column, int donor) {
    aliases[column] = donor;
    probabilities[donor] -= 1 - probabilities[column];
  }
}
