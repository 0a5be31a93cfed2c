package io.pomelo.server.cluster;

import static io.pomelo.server.support.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.server.NodeProcess;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.layout.ClusterDirectory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The operating system process of one node of a {@link ClusterDirectory}. Thread-safe. */
final class LocalNode {
  private static final String MAIN_CLASS = NodeProcess.class.getName();
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final Duration STOP_TIMEOUT = NodeConfig.MAX_DRAIN_TIME.plusSeconds(15);
  private static final Duration REAP_TIMEOUT = Duration.ofSeconds(1);

  private final Path configFile;
  private @Nullable Process child;
  private long logStartOffset;

  /** {@code configFile} is a real path, since it identifies the process among all others. */
  LocalNode(Path configFile) {
    this.configFile = configFile;
  }

  Path getLogFile() {
    return configFile.resolveSibling("node.log");
  }

  Path getLaunchOptionsFile() {
    return configFile.resolveSibling("launch.properties");
  }

  private Path getPidFile() {
    return configFile.resolveSibling("node.pid");
  }

  /** Returns the node's process. A recorded pid that another program now has is ignored. */
  synchronized Optional<ProcessHandle> findProcess() {
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      long pid = Long.parseLong(Files.readString(getPidFile()).strip());
      return ProcessHandle.of(pid).filter(this::isRunningThisNode);
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  private boolean isRunningThisNode(ProcessHandle process) {
    return process
        .info()
        .arguments()
        .map(List::of)
        .orElse(List.of())
        .containsAll(List.of(MAIN_CLASS, configFile.toString()));
  }

  /**
   * Starts the process unless it is running.
   *
   * @param detached whether it outlives this JVM and its terminal
   */
  synchronized void startProcess(NodeConfig config, boolean detached) throws IOException {
    // Without the lock, a concurrent command could overwrite the pid of the process that survives.
    try (FileChannel lockFile =
            FileChannel.open(
                configFile.resolveSibling("launch.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        FileLock _ = lockFile.lock()) {
      if (findProcess().isEmpty()) {
        spawnProcess(config, detached);
      }
    }
  }

  private void spawnProcess(NodeConfig config, boolean detached) throws IOException {
    List<String> command = LaunchOptions.readFile(getLaunchOptionsFile()).buildJavaCommand(config);
    Collections.addAll(command, MAIN_CLASS, configFile.toString());
    if (!detached) {
      command.add(Long.toString(ProcessHandle.current().pid()));
    } else if (Files.isExecutable(SETSID)) {
      command.addFirst(SETSID.toString());
    }
    File logFile = getLogFile().toFile();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(logFile.getParentFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile));
    // The JDK reports no arguments for a long command line, so the class path is kept out of it.
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    for (Setting setting : Setting.values()) {
      builder.environment().remove(setting.getEnvironmentVariable());
    }
    logStartOffset = logFile.length();
    child = builder.start();
    child.getOutputStream().close();
    Files.writeString(getPidFile(), child.pid() + "\n");
  }

  private static String getAbsoluteClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getProperty("java.class.path"))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Returns the first error that the last process logged, or else the end of its output. */
  synchronized String readExitReason() throws IOException {
    try (InputStream log = Files.newInputStream(getLogFile())) {
      log.skipNBytes(logStartOffset);
      List<String> lines = new String(log.readNBytes(1 << 20), UTF_8).lines().toList();
      return lines.stream()
          .filter(line -> line.contains(" ERROR "))
          .map(line -> line.replaceFirst(".*? ERROR \\S+ ", ""))
          .findFirst()
          .orElse(String.join(" ", lines.subList(Math.max(0, lines.size() - 3), lines.size())));
    }
  }

  /** Sends SIGTERM, and SIGKILL after a timeout. Returns when the process has exited. */
  synchronized void stopProcess() throws IOException {
    ProcessHandle process = findProcess().orElse(null);
    if (process != null && !(process.destroy() && awaitExit(process))) {
      killProcess();
    }
  }

  synchronized void killProcess() throws IOException {
    ProcessHandle process = findProcess().orElse(null);
    if (process != null) {
      process.destroyForcibly();
      if (!awaitExit(process)) {
        throw new IOException(
            "process " + process.pid() + " of " + configFile + " did not exit after SIGKILL");
      }
    }
  }

  private boolean awaitExit(ProcessHandle process) {
    if (!waitUntil(() -> findProcess().isEmpty(), STOP_TIMEOUT)) {
      return false;
    }
    // A process loses its arguments shortly before its ports and locks. It stays alive until it is
    // reaped, which the init process of a container may never do.
    waitUntil(() -> !process.isAlive(), REAP_TIMEOUT);
    return true;
  }
}
