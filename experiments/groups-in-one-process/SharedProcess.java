import io.pomelo.server.LogConfigurator;
import io.pomelo.server.NodeProcess;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Runs a node for each configuration file in the arguments, all in this process. */
public final class SharedProcess {
  private SharedProcess() {}

  public static void main(String[] configFiles) {
    LogConfigurator.useNodeLogLevel();
    for (String configFile : configFiles) {
      Thread.ofPlatform().start(() -> runNode(Path.of(configFile)));
    }
  }

  private static void runNode(Path configFile) {
    try {
      NodeProcess.runNode(NodeConfig.parse(Settings.readFile(configFile)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
