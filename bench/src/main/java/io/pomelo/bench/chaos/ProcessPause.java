package io.pomelo.bench.chaos;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds processes in SIGSTOP until it is closed. A shell sends SIGCONT when its standard input
 * ends, so no process stays stopped even if this JVM is killed.
 */
final class ProcessPause implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' HUP INT TERM PIPE; kill -STOP \"$@\" && echo && read -r line; kill -CONT \"$@\"";

  private final Process shell;

  /** Returns when the signals have been sent. */
  ProcessPause(List<Long> pids) throws IOException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", SCRIPT, "pomelo-pause"));
    pids.forEach(pid -> command.add(pid.toString()));
    shell = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    if (shell.getInputStream().read() < 0) {
      throw new IOException("cannot send SIGSTOP to the processes " + pids);
    }
  }

  @Override
  public void close() throws IOException {
    shell.getOutputStream().close();
    shell.onExit().join();
  }
}
