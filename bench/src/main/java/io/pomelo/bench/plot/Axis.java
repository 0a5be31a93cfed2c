package io.pomelo.bench.plot;

import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A scale from its first tick to its last. */
record Axis(List<Double> ticks, boolean logarithmic) {
  private static final int MAX_INTERVAL_COUNT = 8;

  /** Returns an axis from 0 whose step is 1, 2 or 5 times a power of ten, and at least 1. */
  static Axis createLinear(DoubleStream values) {
    double max = values.reduce(1, Math::max);
    double minStep = Math.max(1, max / MAX_INTERVAL_COUNT);
    double power = Math.pow(10, Math.floor(Math.log10(minStep)));
    double step =
        DoubleStream.of(1, 2, 5)
            .map(factor -> factor * power)
            .filter(candidate -> candidate >= minStep)
            .findFirst()
            .orElse(10 * power);
    return new Axis(
        IntStream.rangeClosed(0, (int) Math.ceil(max / step))
            .mapToObj(index -> index * step)
            .toList(),
        false);
  }

  /**
   * Returns an axis of the whole decades that contain the positive values, of which there must be
   * one.
   */
  static Axis createLogarithmic(DoubleStream values) {
    DoubleSummaryStatistics exponents =
        values.filter(value -> value > 0).map(Math::log10).summaryStatistics();
    int first = (int) Math.floor(exponents.getMin());
    int last = Math.max(first + 1, (int) Math.ceil(exponents.getMax()));
    return new Axis(
        IntStream.rangeClosed(first, last).mapToObj(exponent -> Math.pow(10, exponent)).toList(),
        true);
  }

  /** Returns the position of {@code value}, from 0 to 1. */
  double getFraction(double value) {
    double min = ticks.getFirst();
    double max = ticks.getLast();
    double clamped = Math.clamp(value, min, max);
    return logarithmic ? Math.log(clamped / min) / Math.log(max / min) : clamped / max;
  }
}
