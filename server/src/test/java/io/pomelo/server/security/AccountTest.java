package io.pomelo.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.ManualClock;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.StoredCredential;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class AccountTest {
  private final ManualClock clock = new ManualClock();

  @Test
  void unknownSecretIsFinalOnlyOnceTheGroupHasHadTimeToAskTheController() {
    AccountRegistry registry = new AccountRegistry(1, 100, clock);
    ClusterMetadata metadata =
        ClusterMetadata.createInitial(
            new UUID(1, 1),
            List.of(new NodeMetadata(0, 0, "a:1", "a:2"), new NodeMetadata(1, 1, "b:1", "b:2")),
            List.of(0));
    registry.updateMetadata(metadata, false);
    clock.advanceMs(60_000);

    registry.updateMetadata(metadata, true);
    assertThat(registry.newRefusal("shop").getErrorCode()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);

    clock.advanceMs(5000);
    registry.updateMetadata(metadata, true);
    assertThat(registry.newRefusal("shop").getErrorCode()).isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void largeBatchDoesNotBlockLaterSends() {
    Account account =
        new Account(
            new StoredCredential(
                "shop",
                List.of(),
                List.of(),
                new Quotas(20, Quotas.NO_LIMIT, Quotas.NO_LIMIT, Quotas.NO_LIMIT)),
            Set.of(),
            0,
            clock);
    // Refusing this batch would be correct too.
    var _ = catchThrowable(() -> account.chargeSend(4000, 1));

    clock.advanceMs(5000);

    assertThatCode(() -> account.chargeSend(1, 1)).doesNotThrowAnyException();
  }

  @Test
  void largeBatchesAndSmallSendsShareTheRate() {
    Quota quota = new Quota(clock, 20);
    long chargedCount = 0;
    for (int second = 0; second < 1000; second++) {
      for (int count : List.of(400, 10)) {
        boolean isAllowed = quota.allowsCharge(count);
        if (isAllowed) {
          quota.takeTokens(count);
          chargedCount += count;
        }
        assertThat(isAllowed || count == 400).isTrue();
        clock.advanceMs(500);
      }
    }

    assertThat(chargedCount).isBetween(19_000L, 20_420L);
  }
}
