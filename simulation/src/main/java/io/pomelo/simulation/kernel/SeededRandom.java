package io.pomelo.simulation.kernel;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The random generator of a run, with the distributions that the simulator uses. */
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom generator;

  SeededRandom(long seed) {
    generator = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return generator.nextLong();
  }

  public boolean nextBoolean(double probability) {
    return nextDouble() < probability;
  }

  /**
   * Returns a value from {@code min} to {@code max}, with every order of magnitude equally likely.
   */
  public long nextLogUniform(long min, long max) {
    // Unlike Math, StrictMath has the same result on every machine.
    return (long) (min * StrictMath.pow((max + 1.0) / min, nextDouble()));
  }

  public <T> T chooseElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }
}
