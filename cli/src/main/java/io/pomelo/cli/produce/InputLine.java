package io.pomelo.cli.produce;

import io.pomelo.client.Message;
import org.jspecify.annotations.Nullable;

/** A parsed input line. {@code transaction} is null for a plain send. */
record InputLine(Message message, @Nullable TransactionAction transaction) {
  /** What follows the acknowledgement of a half message. */
  enum TransactionAction {
    COMMIT,
    ROLLBACK,
    OPEN
  }
}
