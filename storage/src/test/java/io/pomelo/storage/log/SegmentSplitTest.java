package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.storage.file.CrashInjector;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class SegmentSplitTest {
  private static final int OLD_SEGMENT_SIZE = 8 * LogFixture.SEGMENT_SIZE;

  @Test
  void keepsEveryEntryThroughRepeatedCrashes() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      LogFixture fixture = new LogFixture();
      List<LogPoint> points = writeLargeSegments(fixture);

      for (int operationCount : List.of(seed / 2, random.nextInt(60), random.nextInt(60))) {
        new CrashInjector(operationCount)
            .runUntilCrash(fixture.fileSystem, () -> fixture.openLog(LogPoint.ORIGIN));
        fixture.killProcess();
        if (random.nextBoolean()) {
          fixture.fileSystem.simulatePowerLoss(random);
        }
      }

      assertThat(fixture.openLog(LogPoint.ORIGIN).getSegmentSize())
          .isEqualTo(LogFixture.SEGMENT_SIZE);
      points.addAll(fixture.writeEntries(2, 40));
      fixture.restartLog(LogPoint.ORIGIN);
      assertThat(fixture.readAllPoints()).as("seed %d", seed).isEqualTo(points);
    }
  }

  @Test
  void succeedsOnAFullDisk() throws IOException {
    LogFixture fixture = new LogFixture();
    List<LogPoint> points = writeLargeSegments(fixture);
    fixture.fileSystem.setCapacityBytes(fixture.fileSystem.getUsedBytes());

    fixture.openLog(LogPoint.ORIGIN);

    assertThat(fixture.readAllPoints()).isEqualTo(points);
    fixture.closeAndCheckForLeaks();
  }

  private static List<LogPoint> writeLargeSegments(LogFixture fixture) throws IOException {
    LogOptions options = fixture.options;
    fixture.options = new LogOptions(OLD_SEGMENT_SIZE, 16 << 10, 2, /* directIo= */ true);
    fixture.openLog(LogPoint.ORIGIN);
    fixture.writeEntries(1, 230);
    fixture.log.deletePrefix(OLD_SEGMENT_SIZE * 3L / 2);
    List<LogPoint> points = fixture.readAllPoints();
    fixture.killProcess();
    fixture.options = options;
    return points;
  }
}
