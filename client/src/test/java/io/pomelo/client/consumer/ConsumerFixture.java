package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerBuilder;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.runtime.ManualRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A client and a {@link ScriptedBrokerGroup} in virtual time. Handlers run on the test's thread;
 * one that calls {@link #advanceMs} is a handler that blocks while everything else continues.
 */
final class ConsumerFixture {
  private static final int STEP_MS = 5;

  final ManualRuntime runtime = new ManualRuntime(1);
  final ScriptedBrokerGroup brokers = new ScriptedBrokerGroup(runtime);
  final PomeloClient client =
      PomeloClient.builder().servers("broker-0:7400").runtime(runtime).build();

  /** The messages whose handler call has returned, in that order. */
  final List<ReceivedMessage> handledMessages = new ArrayList<>();

  ConsumerBuilder newBuilder() {
    return client.newConsumer("stock").topics("orders");
  }

  Consumer startConsumer(MessageHandler handler) {
    return startConsumer(newBuilder(), handler);
  }

  Consumer startConsumer(ConsumerBuilder builder, MessageHandler handler) {
    CompletableFuture<Consumer> start =
        builder.startAsync(
            message -> {
              handler.handleMessage(message);
              handledMessages.add(message);
            });
    advanceMs(100);
    assertThat(start).isCompleted();
    return start.join();
  }

  /** Appends to queue 0; the first character of each body is its key. */
  void appendMessages(String... bodies) {
    for (String body : bodies) {
      brokers.appendMessage(0, body.substring(0, 1), "", body);
    }
  }

  List<String> listHandledBodies() {
    return handledMessages.stream().map(ReceivedMessage::getBodyAsString).toList();
  }

  void advanceMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      brokers.pushMessages();
      runtime.advanceMs(STEP_MS);
      runtime.takeBlockingTasks().forEach(Runnable::run);
    }
  }

  /** For handlers that run on real threads. */
  void advanceUntil(BooleanSupplier condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              advanceMs(10);
              return condition.getAsBoolean();
            });
  }
}
