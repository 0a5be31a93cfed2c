package io.pomelo.simulation.scenario;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.simulation.kernel.Kernel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A client that sends at a fixed rate, whatever the responses. Every 16th message is a timer. */
final class OfferedLoad {
  private static final int TICKS_PER_SECOND = 100;
  private static final int MESSAGES_PER_TIMER = 16;

  final List<Long> latenciesMs = new ArrayList<>();
  long failedCount;

  /** The acknowledged timers of the whole run. */
  final List<String> timerIds = new ArrayList<>();

  private final Scenario scenario;
  private final String topic;
  private final byte[] body;
  private final Producer producer;
  private int messagesPerTick;
  private long sentCount;

  OfferedLoad(Scenario scenario, String topic, int bodyBytes) {
    this.scenario = scenario;
    this.topic = topic;
    body = new byte[bodyBytes];
    producer =
        new ScriptedClient(scenario)
            .client.newProducer(
                ProducerOptions.DEFAULT.withBlockWhenFull(false).withBufferBytes(1 << 20));
    scenario.awaitResult(producer.sendAsync(Message.builder(topic).body(body).build()));
    sendMessages();
  }

  void setRate(int messagesPerSecond) {
    messagesPerTick = messagesPerSecond / TICKS_PER_SECOND;
  }

  void resetResults() {
    latenciesMs.clear();
    failedCount = 0;
  }

  private void sendMessages() {
    Kernel kernel = scenario.kernel;
    long startNanos = kernel.getTimeNanos();
    for (int i = 0; i < messagesPerTick; i++) {
      Message.Builder message =
          Message.builder(topic).key("key-" + kernel.getRandom().nextLogUniform(1, 1000));
      boolean isTimer = ++sentCount % MESSAGES_PER_TIMER == 0;
      if (isTimer) {
        message.delay(Duration.ofSeconds(1));
      }
      var _ =
          producer
              .sendAsync(message.body(body).build())
              .whenComplete(
                  (result, failure) -> {
                    if (failure == null) {
                      latenciesMs.add((kernel.getTimeNanos() - startNanos) / Kernel.MILLISECOND);
                      if (isTimer) {
                        timerIds.add(result.getMessageId());
                      }
                    } else {
                      failedCount++;
                    }
                  });
    }
    kernel.scheduleEvent(Kernel.SECOND / TICKS_PER_SECOND, this::sendMessages);
  }
}
