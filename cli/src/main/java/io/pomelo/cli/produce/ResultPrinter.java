package io.pomelo.cli.produce;

import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.TerminalText;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Prints results in input order. It flushes only before it would wait, so fast input costs few
 * system calls and slow input still gets each result at once.
 */
final class ResultPrinter {
  private static final int MAX_PENDING_RESULTS = 1 << 16;

  private static final class EndOfInput extends CompletableFuture<LineResult> {}

  private final BlockingQueue<CompletableFuture<LineResult>> pendingResults =
      new ArrayBlockingQueue<>(MAX_PENDING_RESULTS);
  private final PrintWriter output;
  private final boolean json;
  private final JsonGenerator generator;
  private boolean hasOutputFailed;
  private long resultCount;
  private long failureCount;
  private @Nullable LineResult firstFailure;

  ResultPrinter(PrintWriter output, boolean json) {
    this.output = output;
    this.json = json;
    generator =
        JsonFactory.builder()
            .rootValueSeparator("")
            .build()
            .createGenerator(ObjectWriteContext.empty(), output);
  }

  /** Queues a result from the input thread, which waits while the output is far behind. */
  void addResult(CompletableFuture<LineResult> result) {
    try {
      pendingResults.put(result);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the input thread was interrupted", e);
    }
  }

  void markEndOfInput() {
    addResult(new EndOfInput());
  }

  /** Prints until the end of the input, which {@code outputFailureListener} must bring about. */
  void printResults(Runnable outputFailureListener) throws InterruptedException {
    ArrayDeque<CompletableFuture<LineResult>> takenResults = new ArrayDeque<>();
    while (true) {
      if (takenResults.isEmpty() && pendingResults.drainTo(takenResults) == 0) {
        flushOutput(outputFailureListener);
        takenResults.add(pendingResults.take());
      }
      CompletableFuture<LineResult> result = takenResults.remove();
      if (!result.isDone()) {
        flushOutput(outputFailureListener);
      }
      if (result instanceof EndOfInput) {
        return;
      }
      printResult(result.join());
    }
  }

  void checkAllAcknowledged() {
    if (hasOutputFailed) {
      throw new CommandFailedException(
          "cannot write to standard output, so the rest of the input is not sent");
    }
    if (firstFailure != null) {
      throw new CommandFailedException(
          failureCount
              + " of "
              + resultCount
              + " lines were not acknowledged; line "
              + firstFailure.lineNumber()
              + ": "
              + toPlainText(firstFailure.error()));
    }
  }

  private void printResult(LineResult result) {
    resultCount++;
    if (result.error() != null && failureCount++ == 0) {
      firstFailure = result;
    }
    if (json) {
      generator
          .writeStartObject()
          .writeNumberProperty("line", result.lineNumber())
          .writeStringProperty("status", result.status().toString());
      result.forEachDetail(generator::writeStringProperty);
      generator.writeEndObject().writeRaw('\n');
    } else {
      output.printf("%-8d %-12s", result.lineNumber(), result.status());
      result.forEachDetail((name, value) -> output.print("  " + name + "=" + toPlainText(value)));
      output.print('\n');
    }
  }

  private void flushOutput(Runnable failureListener) {
    generator.flush();
    if (!hasOutputFailed && output.checkError()) {
      hasOutputFailed = true;
      failureListener.run();
    }
  }

  private static String toPlainText(@Nullable String value) {
    return value == null ? "-" : TerminalText.replaceControlCharacters(value);
  }
}
