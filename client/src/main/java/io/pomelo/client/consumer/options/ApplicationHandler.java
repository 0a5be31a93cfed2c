package io.pomelo.client.consumer.options;

import io.pomelo.client.BatchHandler;
import io.pomelo.client.MessageHandler;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The handler that the application has passed to the builder.
 *
 * @param messageHandler receives the messages that are not part of a larger batch
 */
public record ApplicationHandler(
    MessageHandler messageHandler, @Nullable BatchHandler batchHandler) {
  public static ApplicationHandler forMessages(MessageHandler handler) {
    return new ApplicationHandler(Objects.requireNonNull(handler, "handler"), null);
  }

  public static ApplicationHandler forBatches(BatchHandler handler) {
    Objects.requireNonNull(handler, "handler");
    return new ApplicationHandler(message -> handler.handleBatch(List.of(message)), handler);
  }
}
