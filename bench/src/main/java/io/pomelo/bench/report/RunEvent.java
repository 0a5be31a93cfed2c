package io.pomelo.bench.report;

/** Something that happened once, {@code atS} seconds after the end of the warm-up. */
public record RunEvent(String name, double atS) {
  public static final String PRELOAD_START = "preload starts";
  public static final String PRELOAD_END = "preload ends";
  public static final String EVICTION = "page cache evicted";
  public static final String BURST = "timer burst";
  public static final String PRODUCERS_KILLED = "producers killed";
  public static final String PRODUCERS_RETURN = "producers return";
  public static final String ALL_RESOLVED = "all resolved";
}
