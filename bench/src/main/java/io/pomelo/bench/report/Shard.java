package io.pomelo.bench.report;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of {@code count} generator processes that share a run; {@code index} counts from 0. */
public record Shard(int index, int count) {
  public static final Shard SINGLE = new Shard(0, 1);

  private static final int MAX_COUNT = 1_000;

  public Shard {
    if (index < 0 || index >= count || count > MAX_COUNT) {
      throw new IllegalArgumentException(
          "shard "
              + index
              + "/"
              + count
              + " must be INDEX/COUNT with 0 <= INDEX < COUNT <= "
              + MAX_COUNT);
    }
  }

  /** Parses {@code INDEX/COUNT}, or throws {@link IllegalArgumentException}. */
  public static Shard parse(String text) {
    Matcher matcher = Pattern.compile("(\\d{1,9})/(\\d{1,9})").matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("shard '" + text + "' must be INDEX/COUNT, as in 0/4");
    }
    return new Shard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  /** Returns this shard's part of {@code total}. The parts add up, and differ by at most 1. */
  public long getShare(long total) {
    return (index + 1) * total / count - index * total / count;
  }

  /** Returns this shard's part of {@code total}, or 1 if that is 0. */
  public int getPositiveShare(long total) {
    return Math.toIntExact(Math.max(1, getShare(total)));
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }
}
