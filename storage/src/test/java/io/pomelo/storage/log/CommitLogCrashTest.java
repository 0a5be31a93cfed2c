package io.pomelo.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.storage.file.CrashInjector;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class CommitLogCrashTest {
  @Parameter private boolean concurrentMarkers;

  /** {@code -Dpomelo.seedCount=N} runs more seeds. */
  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("pomelo.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void survivesPowerLossAtEveryIoCall(long seed) throws IOException {
    int operationCount = 0;
    CrashInjector injector;
    do {
      LogWorkload workload = new LogWorkload(seed, concurrentMarkers);
      injector = new CrashInjector(operationCount++);
      runUntilCrash(workload, injector);
      workload.fixture.fileSystem.simulatePowerLoss(new SplittableRandom(seed + operationCount));

      verifyRecovery(workload);
    } while (injector.hasCrashed());
    assertThat(operationCount).isGreaterThan(50);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void survivesRepeatedKillsAndPowerLosses(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(~seed);
    LogWorkload workload = new LogWorkload(seed, concurrentMarkers);
    for (int crash = 0; crash < 300; crash++) {
      // A low count crashes during recovery itself.
      runUntilCrash(workload, new CrashInjector(random.nextInt(random.nextBoolean() ? 60 : 200)));
      if (random.nextInt(3) > 0) {
        workload.fixture.fileSystem.simulatePowerLoss(random);
      }
      if (crash % 10 == 9) {
        verifyRecovery(workload);
      }
    }
  }

  private static void runUntilCrash(LogWorkload workload, CrashInjector injector)
      throws IOException {
    injector.runUntilCrash(
        workload.fixture.fileSystem,
        () -> {
          workload.recoverLog();
          workload.runOperations(60);
        });
    workload.fixture.killProcess();
  }

  private static void verifyRecovery(LogWorkload workload) throws IOException {
    workload.recoverLog();
    workload.verifyContent();
    workload.runOperations(3);
    workload.fixture.runUntilIdle();
    assertThat(workload.fixture.log.getDurable()).isEqualTo(workload.fixture.log.getLast());
    workload.fixture.killProcess();
  }
}
