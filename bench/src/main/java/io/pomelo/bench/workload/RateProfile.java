package io.pomelo.bench.workload;

import java.time.Duration;
import java.util.List;

/** A factor on the rate over time: linear between points, and constant outside them. */
public record RateProfile(List<Point> points) {
  /** The time {@code at} counts from the end of the warm-up, and increases from point to point. */
  public record Point(Duration at, double factor) {}

  public double getFactor(long elapsedNanos) {
    Point previous = null;
    for (Point point : points) {
      if (elapsedNanos < point.at().toNanos()) {
        if (previous == null) {
          return point.factor();
        }
        double progress =
            (double) (elapsedNanos - previous.at().toNanos())
                / point.at().minus(previous.at()).toNanos();
        return previous.factor() + progress * (point.factor() - previous.factor());
      }
      previous = point;
    }
    return previous == null ? 1 : previous.factor();
  }

  public double getPeakFactor() {
    return points.stream().mapToDouble(Point::factor).max().orElse(1);
  }
}
