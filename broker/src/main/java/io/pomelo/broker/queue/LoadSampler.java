package io.pomelo.broker.queue;

import io.pomelo.protocol.growth.DescribeLoadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Keeps a random sample of the messages that became visible recently. It is local to the replica. A
 * message that is not sampled costs a decrement and a branch.
 */
public final class LoadSampler {
  private static final int CAPACITY = DescribeLoadRequest.MAX_SAMPLE_COUNT;
  private static final int SAMPLES_PER_SECOND = 256;

  /** A message that stands for {@code weight} messages. */
  public record Sample(
      long timestampMs,
      int weight,
      int queueId,
      long keyHash,
      long position,
      int size,
      int checksum) {}

  private final long[] timestampsMs = new long[CAPACITY];
  private final long[] keyHashes = new long[CAPACITY];
  private final long[] positions = new long[CAPACITY];
  private final int[] weights = new int[CAPACITY];
  private final int[] queueIds = new int[CAPACITY];
  private final int[] sizes = new int[CAPACITY];
  private final int[] checksums = new int[CAPACITY];

  /** Its own generator, because traffic must not change the replica's other random choices. */
  private final SplittableRandom random = new SplittableRandom(0);

  private long sampleCount;
  private long weightSinceAdjustment;
  private int meanDistance = 1;
  private int remainingDistance = 1;

  /** Counts a message, and returns whether it must be passed to {@link #addSample}. */
  boolean countMessage() {
    return --remainingDistance <= 0;
  }

  void addSample(
      long timestampMs, int queueId, long keyHash, long position, int size, int checksum) {
    int index = (int) (sampleCount++ % CAPACITY);
    timestampsMs[index] = timestampMs;
    keyHashes[index] = keyHash;
    positions[index] = position;
    weights[index] = meanDistance;
    queueIds[index] = queueId;
    sizes[index] = size;
    checksums[index] = checksum;
    weightSinceAdjustment += meanDistance;
    drawDistance();
  }

  /** Adapts the share of sampled messages to the rate since the last call. */
  public void adjustRate(long elapsedMs) {
    int distance =
        Math.clamp(weightSinceAdjustment * 1000 / (elapsedMs * SAMPLES_PER_SECOND), 1, 1 << 20);
    weightSinceAdjustment = 0;
    if (distance != meanDistance) {
      meanDistance = distance;
      drawDistance();
    }
  }

  /** Returns at most {@code maxCount} samples from {@code minTimestampMs} on, newest first. */
  public List<Sample> listSamples(long minTimestampMs, int maxCount) {
    List<Sample> samples = new ArrayList<>();
    for (long number = sampleCount - 1;
        number >= 0 && samples.size() < Math.min(maxCount, CAPACITY);
        number--) {
      int index = (int) (number % CAPACITY);
      if (timestampsMs[index] < minTimestampMs) {
        break;
      }
      samples.add(
          new Sample(
              timestampsMs[index],
              weights[index],
              queueIds[index],
              keyHashes[index],
              positions[index],
              sizes[index],
              checksums[index]));
    }
    return samples;
  }

  /** A fixed distance could always hit the same keys of a periodic sender. */
  private void drawDistance() {
    remainingDistance = random.nextInt(1, 2 * meanDistance);
  }
}
