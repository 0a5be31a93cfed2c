package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.FindStartOffsetsRequest;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A consumer starts during an outage of two broker groups that outlasts the partial start delay.
 */
class PartialStartTest {
  private final ManualRuntime runtime = new ManualRuntime(1);
  private final ScriptedBrokerGroup firstGroup = new ScriptedBrokerGroup(runtime, 0, 2);
  private final ScriptedBrokerGroup secondGroup = new ScriptedBrokerGroup(runtime, 1, 2);

  @Test
  void startWaitsForAGroupThatRecoversShortlyAfterTheFirst() {
    CompletableFuture<Consumer> start = startAndRecoverFirstGroup();
    runtime.advanceMs(1000);
    assertThat(start).isNotDone();

    secondGroup.setRefusesJoins(false);
    runtime.advanceMs(400);

    assertThat(start).isCompleted();
    assertThat(secondGroup.hasMember()).isTrue();
  }

  @Test
  void startReturnsWithoutAGroupThatStaysDownAndJoinsItLater() {
    CompletableFuture<Consumer> start = startAndRecoverFirstGroup();
    runtime.advanceMs(1400);
    assertThat(start).isNotDone();
    runtime.advanceMs(200);
    assertThat(start).isCompleted();

    secondGroup.setRefusesJoins(false);
    runtime.advanceMs(400);

    assertThat(secondGroup.hasMember()).isTrue();
  }

  @Test
  void lateJoinNamesTheTimeSinceTheStart() {
    CompletableFuture<Consumer> start = startAndRecoverFirstGroup();
    runtime.advanceMs(1600);
    assertThat(start).isCompleted();
    runtime.advanceMs(10_000);
    List<Long> agesMs = new ArrayList<>();

    secondGroup.setScript(
        FrameType.JOIN_GROUP,
        (request, body) -> agesMs.add(TimedJoinRequest.decode(body).startAgeMs()));
    runtime.advanceMs(400);

    assertThat(agesMs.get(0)).isBetween(10_000L, 10_600L);
  }

  @Test
  void readerStartsInALateGroupAtTheOffsetsOfItsStart() {
    List<String> bodies = new ArrayList<>();
    secondGroup.appendMessage(0, "a", "", "before the start");
    secondGroup.setScript(
        FrameType.DESCRIBE_QUEUES,
        (request, body) -> request.sendError(ErrorCode.REPLICA_UNAVAILABLE, "recovering"));
    secondGroup.setScript(
        FrameType.FIND_START_OFFSETS,
        (request, body) -> {
          assertThat(FindStartOffsetsRequest.decode(body).startAgeMs()).isBetween(4900L, 5500L);
          request.sendResponse(
              target ->
                  Wire.writeList(target, List.of(new QueueOffset(0, 1), new QueueOffset(1, 0))));
        });
    CompletableFuture<Consumer> start =
        PomeloClient.builder()
            .servers("broker-0:7400")
            .runtime(runtime)
            .build()
            .newReader()
            .topics("orders")
            .startAtLatest()
            .startAsync(message -> bodies.add(message.getBodyAsString()));
    runtime.advanceMs(5000);
    assertThat(start).isCompleted();

    secondGroup.appendMessage(0, "a", "", "after the start");
    secondGroup.setScript(FrameType.DESCRIBE_QUEUES, null);
    runtime.advanceMs(1000);
    runtime.takeBlockingTasks().forEach(Runnable::run);

    assertThat(bodies).containsExactly("after the start");
  }

  private CompletableFuture<Consumer> startAndRecoverFirstGroup() {
    firstGroup.setRefusesJoins(true);
    secondGroup.setRefusesJoins(true);
    CompletableFuture<Consumer> start =
        PomeloClient.builder()
            .servers("broker-0:7400")
            .runtime(runtime)
            .build()
            .newConsumer("stock")
            .topics("orders")
            .startAtLatest()
            .startAsync(message -> {});
    runtime.advanceMs(5000);
    firstGroup.setRefusesJoins(false);
    for (int elapsedMs = 0; elapsedMs < 400 && !firstGroup.hasMember(); elapsedMs++) {
      runtime.advanceMs(1);
    }
    assertThat(firstGroup.hasMember()).isTrue();
    return start;
  }
}
