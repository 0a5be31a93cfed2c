package io.pomelo.simulation.stock;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.message.Envelope;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.MessageProperties;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A gRPC producer without retries. Each send has a new connection, as after a proxy's close. */
public final class ScriptedGrpcProducer {
  public static final String TOPIC = CallHistory.TOPIC;

  private final StockFrame.Codec codec = new StockFrame.Codec();
  private final CallHistory history;
  private final ClientRuntime runtime;

  /** Starts a connector in the current process of each node. */
  public ScriptedGrpcProducer(Kernel kernel, SimulatedCluster cluster, ClientRuntime runtime) {
    this.runtime = runtime;
    history = new CallHistory(kernel, /* isTracked= */ true);
    for (Machine node : cluster.listMachinesInService()) {
      SimulatedConnector.start(
          node.findInstance().orElseThrow().getProcess(), node, cluster, codec, history);
    }
  }

  /**
   * Returns whether the send is acknowledged. It reaches {@code node} after {@code transitTime}.
   *
   * @param clientKind the name of a {@link ClientKind}
   * @param isAbandoned whether the call fails at once, and the node sees the close only later
   */
  public CompletableFuture<Boolean> sendMessage(
      String clientKind,
      Machine node,
      String key,
      String body,
      Duration transitTime,
      boolean isAbandoned) {
    int callNumber = history.beginCall(/* isTransactional= */ false).number;
    RocketMqMessage message =
        new RocketMqMessage(
            new Envelope(runtime.getClock().getWallTimeMs(), HostAddress.UNKNOWN, 0, callNumber),
            new LinkedHashMap<>(
                Map.of(
                    MessageProperties.UNIQUE_KEY,
                    "call-" + callNumber,
                    MessageProperties.SHARDING_KEY,
                    key)),
            body.getBytes(UTF_8));
    StockFrame send =
        new StockFrame.Send(0, ClientKind.valueOf(clientKind), clientKind, 0, message);
    return CompletableFuture.completedFuture(node)
        .thenComposeAsync(
            target -> {
              StockChannel channel = new StockChannel(runtime, codec, target, (_, _) -> {});
              channel.stallWrites(transitTime);
              var response = channel.sendRequest(0, send);
              if (isAbandoned) {
                channel.closeChannel(Duration.ofMillis(500));
              }
              return response;
            },
            runtime)
        .thenApply(response -> response.isPresent() && response.get().failure() == null);
  }
}
