package io.pomelo.cli.storage;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.verify.StorageVerifier;
import io.pomelo.server.verify.VerificationReport;
import io.pomelo.storage.repair.Findings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = "Check all checksums, indexes and checkpoints, without changing any file.")
final class StorageVerifyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DATA_DIRECTORY", description = "The data directory of a stopped node.")
  private @Nullable Path dataDirectory;

  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    VerificationReport report =
        StorageVerifier.verifyDirectory(Objects.requireNonNull(dataDirectory));
    if (output.isJson()) {
      output.printObject(report);
    } else {
      output.printRows("replicas", report.replicas());
      output.getOut().println();
      output.printRows("findings", report.findings());
      report.warnings().forEach(warning -> output.getErr().println("warning: " + warning));
    }
    if (!report.isValid()) {
      Findings.Finding first = report.findings().getFirst();
      throw new CommandFailedException(
          "finding 1 of %d: file %s, offset %d: %s"
              .formatted(report.findings().size(), first.file(), first.offset(), first.problem()));
    }
    return ExitCode.OK;
  }
}
