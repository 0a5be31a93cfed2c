package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Consumer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.record.MessageRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** An ordered member of the topic's one consumer group, in a process of its own. */
final class RecordingConsumer {
  private static final long MAX_LATENESS_MS = 5000;

  final ScriptedClient host;
  final Consumer consumer;
  private final Scenario scenario;
  private final List<String> bodies = new ArrayList<>();
  private final LongSummaryStatistics latenessMs = new LongSummaryStatistics();
  private boolean isFailing;
  private boolean hasFailed;

  RecordingConsumer(Scenario scenario, String topic) {
    this.scenario = scenario;
    host = new ScriptedClient(scenario);
    consumer =
        scenario.awaitResult(
            host.client
                .newConsumer(topic)
                .topics(topic)
                .concurrency(1024)
                .startAsync(this::handleMessage));
  }

  /** Sets whether the handler throws. */
  void setFailing(boolean isFailing) {
    this.isFailing = isFailing;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Returns the bodies of the successful handler calls, in call order. */
  List<String> getBodies() {
    return bodies;
  }

  LongSummaryStatistics getLatenessMs() {
    return latenessMs;
  }

  /** Waits for {@code count} messages, and a further second so that a duplicate shows. */
  List<String> awaitBodies(int count) {
    scenario.runUntil(count + " messages have arrived", () -> bodies.size() >= count);
    scenario.runForMs(1000);
    return bodies;
  }

  /** Checks that exactly these timers arrive, once each, none early and none more than 5 s late. */
  void assertTimersArriveOnTime(List<String> expected) {
    assertThat(awaitBodies(expected.size()).stream().sorted().toList())
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(latenessMs.getMin()).isNotNegative();
    assertThat(latenessMs.getMax()).isLessThanOrEqualTo(MAX_LATENESS_MS);
  }

  private void handleMessage(ReceivedMessage message) throws IOException {
    if (isFailing) {
      hasFailed = true;
      throw new IOException("injected handler failure");
    }
    bodies.add(message.getBodyAsString());
    if (message.getDeliverAtMs() != MessageRecord.NOT_DELAYED) {
      latenessMs.accept(scenario.kernel.getWallTimeMs() - message.getDeliverAtMs());
    }
  }
}
