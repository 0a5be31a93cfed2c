package io.pomelo.simulation.stock;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.client.runtime.Connection;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.simulation.cluster.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A stock client's connection to one node. It answers probes, and can stall like a congested path.
 */
final class StockChannel implements Connection.Listener {
  private final ClientRuntime runtime;
  private final StockFrame.Codec codec;
  private final Connection connection;
  private final BiConsumer<StockChannel, StockFrame.Check> checkHandler;

  /** A request's future completes with nothing if the connection ends first. */
  private final Map<Integer, CompletableFuture<Optional<StockFrame.Response>>>
      responsesByRequestId = new TreeMap<>();

  /** Not null during a stall. */
  private @Nullable List<Runnable> stalledWrites;

  private boolean isOpen = true;

  StockChannel(
      ClientRuntime runtime,
      StockFrame.Codec codec,
      Machine node,
      BiConsumer<StockChannel, StockFrame.Check> checkHandler) {
    this.runtime = runtime;
    this.codec = codec;
    this.checkHandler = checkHandler;
    connection =
        runtime.connect(new ServerAddress(node.getHost().getName(), SimulatedConnector.PORT), this);
  }

  boolean isOpen() {
    return isOpen;
  }

  CompletableFuture<Optional<StockFrame.Response>> sendRequest(int requestId, StockFrame request) {
    CompletableFuture<Optional<StockFrame.Response>> response = new CompletableFuture<>();
    responsesByRequestId.put(requestId, response);
    sendFrame(request);
    return response;
  }

  void sendFrame(StockFrame frame) {
    if (isOpen) {
      performWrite(() -> connection.send(codec.encodeFrame(frame)));
    }
  }

  /** Delays what the client sends, including its close. */
  void stallWrites(Duration duration) {
    if (stalledWrites == null) {
      List<Runnable> writes = new ArrayList<>();
      stalledWrites = writes;
      runtime.schedule(
          duration,
          () -> {
            stalledWrites = null;
            writes.forEach(Runnable::run);
          });
    }
  }

  /** The node learns of the close only after {@code delay}, as behind a proxy. */
  void closeChannel(Duration delay) {
    if (isOpen) {
      performWrite(() -> runtime.schedule(delay, connection::close));
      onClosed("closed by the client");
    }
  }

  private void performWrite(Runnable write) {
    if (stalledWrites == null) {
      write.run();
    } else {
      stalledWrites.add(write);
    }
  }

  @Override
  public void onConnected() {}

  @Override
  public void onFrame(ByteBuf bytes) {
    if (!isOpen) {
      return;
    }
    switch (codec.decodeFrame(bytes)) {
      case StockFrame.Response response ->
          Objects.requireNonNull(responsesByRequestId.remove(response.requestId()))
              .complete(Optional.of(response));
      case StockFrame.Probe _ -> sendFrame(new StockFrame.ProbeAnswer());
      case StockFrame.Check check -> checkHandler.accept(this, check);
      case StockFrame frame -> throw new IllegalArgumentException("a node has sent " + frame);
    }
  }

  @Override
  public void onClosed(String reason) {
    isOpen = false;
    List.copyOf(responsesByRequestId.values())
        .forEach(response -> response.complete(Optional.empty()));
  }
}
