package io.pomelo.simulation.stock;

import io.pomelo.simulation.kernel.Kernel;

/**
 * The load of each stock producer.
 *
 * @param connectionFaultShare the attempts whose connection stalls or breaks. The cluster's faults
 *     rarely meet the milliseconds of an attempt
 * @param isTracked whether all groups have format version 4 from the start
 */
public record StockSettings(
    long meanCallIntervalNanos, double connectionFaultShare, boolean isTracked) {
  public static StockSettings createDefault(boolean isTracked) {
    return new StockSettings(100 * Kernel.MILLISECOND, 0.12, isTracked);
  }
}
