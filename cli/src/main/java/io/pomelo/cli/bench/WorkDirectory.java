package io.pomelo.cli.bench;

import io.pomelo.bench.chaos.FileTrees;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.ExitCode;

/** Runs a check in a temporary directory, which is kept only if the check fails. */
final class WorkDirectory {
  @FunctionalInterface
  interface Check {
    /** Returns whether the check passed. */
    boolean runCheck(Path directory) throws IOException, InterruptedException;
  }

  private WorkDirectory() {}

  /**
   * Returns the exit code. After a failure, it prints the directory's path and then calls {@code
   * failureListener}.
   */
  static int runInDirectory(
      Path directory, PrintWriter errorOutput, Check check, Runnable failureListener)
      throws IOException, InterruptedException {
    try (ShutdownGuard _ = new ShutdownGuard()) {
      boolean needsDiagnosis = true;
      try {
        needsDiagnosis = !check.runCheck(directory);
      } catch (InterruptedException e) {
        needsDiagnosis = false;
        throw e;
      } finally {
        if (needsDiagnosis) {
          errorOutput.println("The nodes' logs and data remain in " + directory);
          failureListener.run();
        } else {
          FileTrees.deleteTree(directory);
        }
      }
      return needsDiagnosis ? ExitCode.SOFTWARE : ExitCode.OK;
    }
  }
}
