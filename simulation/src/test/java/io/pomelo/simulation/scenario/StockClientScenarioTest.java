package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.stock.StockEvent;
import io.pomelo.simulation.stock.StockSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class StockClientScenarioTest {
  /**
   * The five producers together make about 55,000 calls a second, of which 85% are timers and half
   * messages.
   */
  private static final long CALL_INTERVAL_NANOS = 90 * Kernel.MICROSECOND;

  private static final long LOAD_SECONDS = 2;

  @Test
  void recallsLeaveNoCopyAt40000TimersAndHalfMessagesASecond() {
    Scenario scenario =
        new Scenario(1, new BrokerOptions(256L << 20, 1L << 32), Scenario.REPLICA_OPTIONS);
    List<FrameType> searches = new ArrayList<>();
    scenario.observeRequests(FrameType.FIND_MESSAGES, _ -> searches.add(FrameType.FIND_MESSAGES));
    AtomicBoolean isSending = new AtomicBoolean(true);
    scenario.startStockClients(
        new StockSettings(CALL_INTERVAL_NANOS, 0.0002, /* isTracked= */ true), isSending::get);

    scenario.runForMs(LOAD_SECONDS * 1000);

    assertThat(scenario.countEvents(StockEvent.TRACKED_SEND_ACKNOWLEDGED))
        .isGreaterThan(LOAD_SECONDS * 40_000);
    assertThat(scenario.countEvents(StockEvent.RECALL_CANCELLED_COPY)).isPositive();
    assertThat(searches).as("searches of recalls").isEmpty();
    isSending.set(false);
    scenario.checkPromises();
  }
}
