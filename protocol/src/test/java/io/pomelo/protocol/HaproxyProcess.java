package io.pomelo.protocol;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs HAProxy with a configuration file, and writes its output beside that file. */
public final class HaproxyProcess implements AutoCloseable {
  private final Path logFile;
  private final Process process;

  public HaproxyProcess(Path configFile) throws IOException {
    logFile = configFile.resolveSibling("haproxy.log");
    process =
        new ProcessBuilder(
                Programs.findProgram("haproxy").toString(), "-db", "-f", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  /** Returns whether the node has failed a health check, and has passed the latest ones. */
  public boolean hasNodeRecovered(int nodeId) throws IOException {
    String prefix = "Server node-" + nodeId + "/node-" + nodeId + " is ";
    String log = Files.readString(logFile);
    return log.startsWith(prefix + "UP", log.lastIndexOf(prefix));
  }

  /** Sends the signal that a reload sends to the previous process. */
  public void startSoftStop() throws IOException {
    new ProcessBuilder("kill", "-USR1", Long.toString(process.pid())).start().onExit().join();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
