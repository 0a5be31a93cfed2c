package io.pomelo.broker.consumer.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest.MemberFilter;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberFilterTableTest {
  private static final MemberFilter PAID = new MemberFilter("orders", "TAG", "paid");
  private static final MemberFilter SHIPPED = new MemberFilter("orders", "TAG", "shipped");

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartKeepsFiltersForAWholeLease(boolean hasCheckpoint) {
    exchangeFilters(List.of(PAID, SHIPPED), List.of());
    fixture.advanceMs(60_000);
    if (hasCheckpoint) {
      fixture.publishCheckpoint();
    }
    fixture.restart();

    fixture.advanceMs(ExchangeFiltersRequest.LEASE_MS - 1000);
    assertThat(exchangeFilters(List.of(PAID), List.of())).containsExactly(PAID, SHIPPED);
    fixture.advanceMs(2000);
    assertThat(exchangeFilters(List.of(), List.of())).containsExactly(PAID);
  }

  @Test
  void releaseRemovesAFilterAtOnce() {
    exchangeFilters(List.of(PAID, SHIPPED), List.of());

    assertThat(exchangeFilters(List.of(), List.of(PAID))).containsExactly(SHIPPED);
    fixture.advanceMs(ExchangeFiltersRequest.LEASE_MS + 1000);
    assertThat(exchangeFilters(List.of(), List.of())).isEmpty();
  }

  private List<MemberFilter> exchangeFilters(
      List<MemberFilter> declared, List<MemberFilter> released) {
    return fixture
        .executeRequest(
            new RecordingConnection(),
            FrameType.EXCHANGE_FILTERS,
            new ExchangeFiltersRequest("stock", declared, released))
        .decodeBody(MemberFilter::decodeList);
  }
}
