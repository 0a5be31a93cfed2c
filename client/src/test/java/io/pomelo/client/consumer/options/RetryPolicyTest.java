package io.pomelo.client.consumer.options;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  @ParameterizedTest
  @CsvSource({"100, 300000", "100, 30000", "1000, 1000", "3600000, 86400000", "86400000, 86400000"})
  void defaultPolicyGivesUpAtTheFirstFailureAfterSixHours(long initialMs, long maxMs) {
    RetryPolicy policy =
        RetryPolicy.forDefaultPeriod(Duration.ofMillis(initialMs), Duration.ofMillis(maxMs));

    Duration total = Duration.ZERO;
    for (int attempt = 1; !policy.isLastAttempt(attempt); attempt++) {
      assertThat(total).isLessThan(Duration.ofHours(6));
      total = total.plus(policy.getDelayAfter(attempt));
    }

    assertThat(total).isGreaterThanOrEqualTo(Duration.ofHours(6));
  }
}
