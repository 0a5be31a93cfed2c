package io.pomelo.cli.produce;

import java.util.function.Supplier;

/**
 * Admits lines until the input ends or a signal arrives, so that each one that is sent is reported.
 */
final class InputGate {
  private final LineSender sender;
  private final ResultPrinter printer;
  private volatile boolean isClosing;
  private boolean isClosed;

  InputGate(LineSender sender, ResultPrinter printer) {
    this.sender = sender;
    this.printer = printer;
  }

  /** Returns false, and sends nothing, after {@link #close}. */
  synchronized boolean trySendLine(long lineNumber, Supplier<InputLine> parser) {
    if (isClosing) {
      return false;
    }
    printer.addResult(sender.sendLine(lineNumber, parser));
    return true;
  }

  /** Does not block, so the printing thread may call it. */
  void beginClose() {
    Thread.ofPlatform().daemon().start(this::close);
  }

  /** Waits while the printer's queue is full. */
  void close() {
    isClosing = true;
    synchronized (this) {
      if (!isClosed) {
        isClosed = true;
        printer.markEndOfInput();
      }
    }
  }
}
