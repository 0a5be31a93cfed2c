package io.pomelo.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyWaitTest {
  /** A leader of release 0.4.0 does not know the request. */
  @ParameterizedTest
  @CsvSource({"UNSUPPORTED_REQUEST, true", "OVERLOADED, false"})
  void onlyALeaderWithoutTheRequestEndsTheWaitEarly(ErrorCode refusal, boolean isDoneEarly) {
    ManualRuntime runtime = new ManualRuntime(1);
    new ScriptedBrokerGroup(runtime)
        .setScript(
            FrameType.GET_STANDBY_END, (request, body) -> request.sendError(refusal, "refused"));
    ClusterClient cluster =
        new ClusterClient(
            runtime, List.of(new ServerAddress("broker-0", 7400)), Duration.ofSeconds(10));
    cluster.getStandbyConfirmer().recordStandby(0);

    CompletableFuture<?> wait = cluster.getStandbyConfirmer().awaitRecord(new MessageId(1, 0, 100));
    runtime.advanceMs(1000);

    assertThat(wait.isDone()).as("end of the wait after 1 s").isEqualTo(isDoneEarly);
    runtime.advanceMs(1100);
    assertThat(wait).isCompleted();
  }
}
