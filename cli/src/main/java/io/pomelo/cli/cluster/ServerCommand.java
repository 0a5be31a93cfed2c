package io.pomelo.cli.cluster;

import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.LogConfigurator;
import io.pomelo.server.NodeProcess;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.NodeJvmOptions;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. */
@Command(
    name = "server",
    description = {
      "Run one node in the foreground.",
      "Flags override POMELO_* variables, which override the configuration file."
    },
    modelTransformer = ServerCommand.SettingOptions.class)
public final class ServerCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec command;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A YAML file whose keys are the names of the other flags.")
  private @Nullable Path configFile;

  @Option(
      names = "--check",
      description = "Validate the configuration, print the resulting values and exit.")
  private boolean checkOnly;

  /**
   * A JVM cannot resize its heap, so {@code bin/pomelo} asks for the sizes before it starts a node.
   */
  @Option(names = "--print-jvm-options", hidden = true)
  private boolean printJvmOptions;

  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    LogConfigurator.useNodeLogLevel();
    NodeConfig config = NodeConfig.parse(readSettings());
    if (printJvmOptions) {
      NodeJvmOptions.listOptions(config)
          .forEach(Objects.requireNonNull(command).commandLine().getOut()::println);
    } else if (checkOnly) {
      output.printObject(config.describeValues());
    } else {
      NodeProcess.runNode(config);
    }
    return ExitCode.OK;
  }

  private Settings readSettings() throws IOException {
    Settings settings = configFile == null ? new Settings() : Settings.readFile(configFile);
    settings.setFromEnvironment(System.getenv());
    for (Setting setting : Setting.values()) {
      String value = Objects.requireNonNull(command).findOption(setting.getFlag()).getValue();
      if (value != null) {
        settings.set(setting, value);
      }
    }
    return settings;
  }

  /** Adds a flag for each setting. */
  static final class SettingOptions implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      for (Setting setting : Setting.values()) {
        OptionSpec.Builder option =
            OptionSpec.builder(setting.getFlag())
                .type(String.class)
                .paramLabel(setting.getValueLabel())
                .description(setting.getDescription());
        if (setting == Setting.INSECURE) {
          option.arity("0..1").fallbackValue("true");
        }
        command.addOption(option.build());
      }
      return command;
    }
  }
}
