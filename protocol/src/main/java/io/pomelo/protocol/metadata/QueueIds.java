package io.pomelo.protocol.metadata;

/**
 * A queue id is a generation in its high bits and a <em>row</em> in its low bits. The row indexes a
 * replica's per-queue arrays and names its files. A later generation reuses the rows of deleted
 * queues, so memory follows the existing queues. The generations wrap around, so an id names
 * another queue only after all of them have passed.
 */
public final class QueueIds {
  public static final int ROW_BITS = 21;
  public static final int ROW_COUNT = 1 << ROW_BITS;
  public static final int GENERATION_BITS = Integer.SIZE - 1 - ROW_BITS;

  /** Omits the highest value, so that the end of every range is a positive int too. */
  public static final int GENERATION_COUNT = (1 << GENERATION_BITS) - 1;

  private QueueIds() {}

  public static int of(int generation, int row) {
    return generation << ROW_BITS | row;
  }

  public static int getRow(int queueId) {
    return queueId & (ROW_COUNT - 1);
  }

  /** Returns a negative number, which no queue has, for a negative {@code queueId}. */
  public static int getGeneration(int queueId) {
    return queueId >> ROW_BITS;
  }
}
