package io.pomelo.bench.generator;

import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.driver.BrokerDriver;
import java.time.Duration;

/**
 * Keeps the checker's tolerance for early timers at the measured lead of the nodes' clocks. A run
 * whose nodes share the generator's clock has no such scenario, and so no tolerance.
 */
record ClockScenario(PromiseChecker checker, BrokerDriver driver) implements Scenario {
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  /** Two clocks that NTP slews at its limit of 500 ppm drift apart by this much in 5 s. */
  private static final long MAX_DRIFT_MS = 5;

  @Override
  public void setUp() {
    updateTolerance();
  }

  @Override
  public void runScenario() throws InterruptedException {
    while (true) {
      updateTolerance();
      Thread.sleep(INTERVAL);
    }
  }

  private void updateTolerance() {
    driver
        .measureClockLeadMs()
        .ifPresent(leadMs -> checker.setClockToleranceMs(leadMs + MAX_DRIFT_MS));
  }
}
