package io.pomelo.broker.retention.measurement;

/**
 * The estimated size of one topic's unexpired records in this group.
 *
 * @param historyBytes the part that every subscription has acknowledged, or is about to
 * @param expirableBytes the oldest part of the history, which may expire early
 */
public record HistorySize(long retainedBytes, long historyBytes, long expirableBytes) {}
