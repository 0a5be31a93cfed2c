package io.pomelo.cli.cluster;

import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import picocli.CommandLine.Option;

/** The budgets that {@code cluster start} and {@code cluster init} write for every node. */
final class BudgetOptions {
  private final Settings settings = new Settings();

  @Option(
      names = "--memory-budget",
      paramLabel = "SIZE",
      description = "Memory of each node (default: derived from the machine).")
  void setMemoryBudget(String size) {
    settings.set(Setting.MEMORY_BUDGET, size);
  }

  @Option(
      names = "--disk-budget",
      paramLabel = "SIZE",
      description = "Disk space of each node (default: derived from the machine).")
  void setDiskBudget(String size) {
    settings.set(Setting.DISK_BUDGET, size);
  }

  @Option(
      names = "--thread-count",
      paramLabel = "COUNT",
      description =
          "Cores that each node sizes its threads for (default: derived from the machine).")
  void setThreadCount(String count) {
    settings.set(Setting.THREAD_COUNT, count);
  }

  Settings getSettings() {
    return settings;
  }
}
