package io.pomelo.connector.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.OpenTransaction;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.RocketMqMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckRelayTest {
  private final ManualRuntime runtime = new ManualRuntime(1);
  private final Gateway gateway =
      new Gateway(
          new ClusterClient(
              runtime, List.of(ServerAddress.parse("node:7400")), Duration.ofSeconds(1)),
          0,
          0,
          HostAddress.UNKNOWN,
          () -> true);

  /** The check can have left the leader before a retry joined at the age of 3.5 s. */
  @ParameterizedTest
  @CsvSource({"1, 3000", "1, 3600", "1, 6100", "3, 4000", "3, 9400"})
  void delayedCheckDoesNotShortenTheImmunityOfARetry(int checkCount, long ageMs) {
    assertThat(listAgesAtRelay(/* isShareable= */ true, checkCount, ageMs)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1, 9500, 9500",
    "true, 4, 7000, 7000",
    "true, 4, 5000, 6000",
    "false, 2, 4000, 6000",
    "false, 1, 6100, 6100"
  })
  void checkIsRelayedOnceItsImmunityHasCertainlyEnded(
      boolean isShareable, int checkCount, long ageMs, long expectedAgeMs) {
    assertThat(listAgesAtRelay(isShareable, checkCount, ageMs)).containsExactly(expectedAgeMs);
  }

  /** Starts a check that arrives {@code ageMs} after the time that it states for its prepare. */
  private List<Long> listAgesAtRelay(boolean isShareable, int checkCount, long ageMs) {
    long preparedAtMs = gateway.getWallTimeMs() - ageMs;
    List<Long> agesMs = new ArrayList<>();
    var half =
        new CheckRelay.HalfMessage(
            RocketMqMessage.fromNative(() -> "id", "", "", Map.of(), preparedAtMs, new byte[0]),
            isShareable,
            () -> agesMs.add(gateway.getWallTimeMs() - preparedAtMs));
    CheckRelay relay =
        new CheckRelay(gateway, _ -> CompletableFuture.completedFuture(Optional.of(half)));

    var _ =
        relay.startCheck(
            new OpenTransaction("id", "producers", "orders", "", 1, preparedAtMs, checkCount, 0));
    runtime.advanceMs(20_000);
    return agesMs;
  }
}
