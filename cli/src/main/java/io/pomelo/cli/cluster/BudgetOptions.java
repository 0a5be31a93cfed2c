package io.pomelo.cli.cluster;

import io.pomelo.cli.common.SizeConverter;
import io.pomelo.protocol.Units;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import picocli.CommandLine.Option;

/** The budgets that {@code cluster start} and {@code cluster init} write for every node. */
public final class BudgetOptions {
  private final Settings settings = new Settings();

  @Option(
      names = "--memory-budget",
      converter = SizeConverter.class,
      paramLabel = "SIZE",
      description = "Memory of each node (default: derived from the machine).")
  void setMemoryBudget(Long byteCount) {
    settings.set(Setting.MEMORY_BUDGET, Units.formatSize(byteCount));
  }

  @Option(
      names = "--disk-budget",
      converter = SizeConverter.class,
      paramLabel = "SIZE",
      description = "Disk space of each node (default: derived from the machine).")
  void setDiskBudget(Long byteCount) {
    settings.set(Setting.DISK_BUDGET, Units.formatSize(byteCount));
  }

  @Option(
      names = "--thread-count",
      paramLabel = "COUNT",
      description =
          "Cores that each node sizes its threads for (default: derived from the machine).")
  void setThreadCount(Integer count) {
    settings.set(Setting.THREAD_COUNT, count);
  }

  public Settings getSettings() {
    return settings;
  }
}
