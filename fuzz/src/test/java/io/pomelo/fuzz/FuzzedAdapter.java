package io.pomelo.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.ConnectorOptions;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.rocketmq.RocketMqAdapter;
import io.pomelo.rocketmq.remoting.HeaderFormat;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A real RocketMQ adapter, whose native client reaches a {@link FuzzedNode} in memory. */
final class FuzzedAdapter implements RequestHandler, AutoCloseable {
  private static final String CLIENT_ADDRESS = "127.0.0.1:7400";
  private static final int MAX_WAIT_SECONDS = 40;

  private final RequestScript state = new RequestScript();

  private final ManualRuntime runtime = new ManualRuntime(1);
  private final RocketMqAdapter adapter;
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private boolean hasNewRequests;
  private FrameType ignoredType;

  FuzzedAdapter() {
    runtime.addNode(CLIENT_ADDRESS, this);
    adapter =
        new RocketMqAdapter(
            runtime,
            new ConnectorOptions(
                0,
                BrokerFixture.GROUP_ID,
                ServerAddress.parse(CLIENT_ADDRESS),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 7402),
                1 << 20),
            new PauseDetector(runtime.getClock()));
  }

  EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    adapter.serveChannel(channel, null);
    channels.add(channel);
    return channel;
  }

  /**
   * Lets time pass until {@code minCount} responses have arrived or the channel is closed, and
   * returns them.
   */
  List<RemotingHeader> awaitResponses(EmbeddedChannel channel, int minCount) {
    List<RemotingHeader> responses = new ArrayList<>();
    for (int second = 0; second < MAX_WAIT_SECONDS; second++) {
      runUntilIdle();
      channel.runPendingTasks();
      for (ByteBuf frames = channel.readOutbound();
          frames != null;
          frames = channel.readOutbound()) {
        readResponses(frames, responses);
        frames.release();
      }
      if (responses.size() >= minCount || !channel.isOpen()) {
        assertThat(responses)
            .as("responses to unexpected exceptions")
            .noneMatch(response -> response.code() == ResponseCode.SYSTEM_ERROR);
        return responses;
      }
      runtime.getClock().advanceMs(999);
      runtime.advanceMs(1);
      channels.forEach(
          other -> {
            other.advanceTimeBy(1, TimeUnit.SECONDS);
            other.runPendingTasks();
          });
    }
    throw new AssertionError("a request got no response within " + MAX_WAIT_SECONDS + " s");
  }

  void ignoreRequests(FrameType type) {
    ignoredType = type;
  }

  long getPendingTimerCount() {
    return state.node.broker.getBroker().getTimers().getPendingCount();
  }

  void runForMs(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      runtime.advanceMs(1);
      runUntilIdle();
    }
  }

  private void runUntilIdle() {
    do {
      hasNewRequests = false;
      state.node.applyCommands();
      runtime.runTasks();
      runtime.takeBlockingTasks().forEach(Runnable::run);
      runtime.runTasks();
    } while (hasNewRequests);
  }

  private static void readResponses(ByteBuf frames, List<RemotingHeader> responses) {
    while (frames.isReadable()) {
      ByteBuf frame = frames.readSlice(frames.readInt());
      HeaderFormat format = frame.readBoolean() ? HeaderFormat.BINARY : HeaderFormat.JSON;
      RemotingHeader header = format.decodeHeader(frame.readSlice(frame.readUnsignedMedium()));
      if (header.isResponse()) {
        responses.add(header);
      }
    }
  }

  @Override
  public void handleRequest(Request request, ByteBuf body) {
    if (request.type() == ignoredType) {
      return;
    }
    hasNewRequests = true;
    ProduceBatch.validateFrame(request.type(), body);
    state.node.getHandler(request.type()).handleRequest(request, body);
  }

  @Override
  public void onConnectionClosed(ClientConnection connection) {
    state.node.broker.getBroker().onConnectionClosed(connection);
  }

  @Override
  public void close() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
    state.close();
  }
}
