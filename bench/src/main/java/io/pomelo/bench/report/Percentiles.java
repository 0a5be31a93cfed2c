package io.pomelo.bench.report;

/**
 * A latency distribution in milliseconds, to three significant digits. All are 0 if it is empty.
 */
public record Percentiles(long count, double p50, double p99, double p999, double max) {}
