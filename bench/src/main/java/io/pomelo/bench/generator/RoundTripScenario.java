package io.pomelo.bench.generator;

import io.pomelo.bench.report.LatencyMetric;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;

/**
 * Times two consecutive TCP handshakes with each node in turn. An acknowledgement needs two round
 * trips too, and the node's kernel answers a handshake by itself, so this is the network's part.
 */
record RoundTripScenario(RunContext context, List<InetSocketAddress> addresses)
    implements Scenario {
  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final int CONNECT_TIMEOUT_MS = 500;

  @Override
  public void runScenario() throws InterruptedException {
    for (int index = 0; ; index = (index + 1) % addresses.size()) {
      Thread.sleep(INTERVAL);
      try (Socket first = new Socket();
          Socket second = new Socket()) {
        long startNanos = context.timeline().getNowNanos();
        first.connect(addresses.get(index), CONNECT_TIMEOUT_MS);
        second.connect(addresses.get(index), CONNECT_TIMEOUT_MS);
        context.measurements().recordLatency(LatencyMetric.TWO_ROUND_TRIPS, startNanos);
      } catch (IOException _) {
        // A node that is down or cut off gives no sample.
      }
    }
  }
}
