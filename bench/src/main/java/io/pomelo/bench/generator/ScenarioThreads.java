package io.pomelo.bench.generator;

import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs each scenario on a thread, until it ends or this object is closed. */
final class ScenarioThreads implements AutoCloseable {
  private final ExecutorService executor;

  ScenarioThreads(RunContext context, List<Scenario> scenarios) {
    executor = Executors.newThreadPerTaskExecutor(context.createThreadFactory("scenario-"));
    scenarios.forEach(scenario -> executor.execute(() -> runScenario(scenario)));
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private static void runScenario(Scenario scenario) {
    try {
      scenario.runScenario();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
