package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.server.LogLevels;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "config",
    description = "Show and change the settings that apply without a restart.",
    subcommands = {ClusterConfigCommand.GetCommand.class, ClusterConfigCommand.SetCommand.class})
final class ClusterConfigCommand {
  /** {@code value} is null if the setting has no effect, or each node uses its own. */
  record SettingRow(String key, @Nullable String value, String source, String description) {}

  @Command(name = "get", description = "Show the cluster's settings.")
  static final class GetCommand implements Callable<Integer> {
    @Mixin private final ClusterSelector cluster = new ClusterSelector();
    @Mixin private final OutputOption output = new OutputOption();

    @Parameters(
        paramLabel = "KEY",
        arity = "0..*",
        description = "The settings to show (default: all).")
    private List<String> keys = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      List<ClusterSetting> settings =
          keys.isEmpty()
              ? List.of(ClusterSetting.values())
              : keys.stream()
                  .map(key -> parseArgument(cluster, () -> ClusterSetting.fromKey(key)))
                  .toList();
      try (PomeloClient client = cluster.openClient()) {
        printSettings(output, settings, client.newAdminClient().describeCluster().getSettings());
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "set",
      description = {
        "Change settings on all nodes: all of the given ones, or none.",
        "'cluster config get' lists the keys."
      })
  static final class SetCommand implements Callable<Integer> {
    private static final String DEFAULT_VALUE = "default";

    @Mixin private final ClusterSelector cluster = new ClusterSelector();
    @Mixin private final OutputOption output = new OutputOption();

    @Parameters(
        paramLabel = "KEY=VALUE",
        arity = "1..*",
        description = "A setting; the value 'default' resets it.")
    private List<String> assignments = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      Map<String, String> valuesByKey = new LinkedHashMap<>();
      assignments.forEach(assignment -> addValue(assignment, valuesByKey));
      try (PomeloClient client = cluster.openClient()) {
        printSettings(
            output,
            valuesByKey.keySet().stream().map(ClusterSetting::fromKey).toList(),
            client.newAdminClient().getCluster().changeSettings(valuesByKey));
      }
      return ExitCode.OK;
    }

    private void addValue(String assignment, Map<String, String> valuesByKey) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2 || parts[1].isBlank()) {
        throw cluster.newUsageError(
            "'" + assignment + "' must have the form KEY=VALUE, or KEY=default");
      }
      ClusterSetting setting = parseArgument(cluster, () -> ClusterSetting.fromKey(parts[0]));
      String value =
          parts[1].strip().equalsIgnoreCase(DEFAULT_VALUE)
              ? ""
              : parseArgument(cluster, () -> setting.normalizeValue(parts[1]));
      if (setting == ClusterSetting.LOG_LEVEL) {
        LogLevels.findUnknownPackage(value)
            .ifPresent(
                name -> {
                  throw cluster.newUsageError("log-level: package '" + name + "' does not exist");
                });
      }
      if (valuesByKey.put(setting.getKey(), value) != null) {
        throw cluster.newUsageError(setting.getKey() + " is given twice");
      }
    }
  }

  private static <T> T parseArgument(ClusterSelector cluster, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (PomeloException e) {
      throw cluster.newUsageError(String.valueOf(e.getMessage()));
    }
  }

  private static void printSettings(
      OutputOption output, List<ClusterSetting> settings, SettingTable table) {
    output.printRows(
        "settings",
        settings.stream()
            .map(
                setting ->
                    new SettingRow(
                        setting.getKey(),
                        table.getValue(setting).isEmpty() ? null : table.getValue(setting),
                        table.findValue(setting).isPresent() ? "cluster" : "default",
                        setting.getDescription()))
            .toList());
  }
}
