package io.pomelo.bench.checker;

import org.jspecify.annotations.Nullable;

/**
 * An interval in which P4's lateness bound does not apply, in inclusive Unix milliseconds. After
 * one without a majority, the bound counts from its end.
 *
 * @param consumerGroup the group that had no working consumer, or null if a broker group lacked a
 *     majority
 */
public record OutageInterval(@Nullable String consumerGroup, long startMs, long endMs) {
  boolean overlapsInterval(String group, long fromMs, long toMs) {
    return (consumerGroup == null || consumerGroup.equals(group))
        && startMs <= toMs
        && endMs >= fromMs;
  }
}
