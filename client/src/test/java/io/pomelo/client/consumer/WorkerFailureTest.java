package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Consumer;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WorkerFailureTest {
  private final ConsumerFixture fixture = new ConsumerFixture();

  @Test
  void consumerContinuesAfterAThreadCouldNotBeCreated() {
    AtomicInteger remainingFailures = new AtomicInteger(3);
    fixture.startConsumer(
        fixture
            .newBuilder()
            .executor(
                worker -> {
                  if (remainingFailures.getAndDecrement() > 0) {
                    throw new OutOfMemoryError("unable to create native thread");
                  }
                  fixture.runtime.getBlockingExecutor().execute(worker);
                }),
        message -> {});

    fixture.appendMessages("a1", "a2");
    assertThatCode(() -> fixture.advanceMs(500)).doesNotThrowAnyException();

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
  }

  @Test
  void executorThatThrowsTerminatesTheConsumer() {
    Consumer consumer =
        fixture.startConsumer(
            fixture
                .newBuilder()
                .executor(
                    worker -> {
                      throw new IllegalStateException("the executor is not initialized");
                    }),
            message -> {});

    fixture.appendMessages("a1");
    fixture.advanceMs(500);

    assertThatThrownBy(() -> consumer.getTermination().getNow(null))
        .hasMessageContaining("not initialized");
    assertThat(fixture.brokers.hasMember()).isFalse();
  }

  @Test
  void failureWhoseMessageCannotBeReadIsRetried() {
    fixture.startConsumer(
        message -> {
          if (message.getAttempt() == 1) {
            throw new IllegalStateException() {
              @Override
              public String getMessage() {
                throw new UnsupportedOperationException("the session is closed");
              }
            };
          }
        });

    fixture.appendMessages("a1", "a2");
    fixture.advanceMs(500);

    assertThat(fixture.listHandledBodies()).containsExactly("a1", "a2");
  }
}
