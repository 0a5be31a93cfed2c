package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import apache.rocketmq.v2.NotifyClientTerminationRequest;
import apache.rocketmq.v2.Publishing;
import apache.rocketmq.v2.Settings;
import apache.rocketmq.v2.TelemetryCommand;
import io.pomelo.grpctests.GrpcScenario;
import io.pomelo.grpctests.StockClients;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.rocketmq.shaded.io.grpc.stub.StreamObserver;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TelemetryStreamTest extends GrpcScenario {
  /** Below the node's timeout for a client that makes no calls. */
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);

  /** The Java client's close() can reopen a stream, on any node, and then waits for its end. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nodeEndsTheStreamOfAClosedClient(boolean isNotified) {
    try (RawClient client = new RawClient(target.getEndpoint(0))) {
      if (isNotified) {
        var _ =
            client
                .createBlockingStub()
                .notifyClientTermination(NotifyClientTerminationRequest.getDefaultInstance());
      }
      CompletableFuture<Boolean> streamEnd = new CompletableFuture<>();
      client
          .createStub()
          .telemetry(
              new StreamObserver<>() {
                @Override
                public void onNext(TelemetryCommand command) {}

                @Override
                public void onError(Throwable failure) {
                  streamEnd.completeExceptionally(failure);
                }

                @Override
                public void onCompleted() {
                  streamEnd.complete(true);
                }
              })
          .onNext(
              TelemetryCommand.newBuilder()
                  .setSettings(Settings.newBuilder().setPublishing(Publishing.getDefaultInstance()))
                  .build());

      assertThat(streamEnd).succeedsWithin(isNotified ? TERMINATION_TIMEOUT : StockClients.TIMEOUT);
    }
  }
}
