package io.pomelo.rocketmq.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.message.EncodedMessage;
import io.pomelo.connector.message.Envelope;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.message.StoreLocation;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.rocketmq.remoting.ConnectionBudgets;
import io.pomelo.rocketmq.remoting.HeaderFormat;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FilterEvaluatorTest {
  private static final long MS_PER_MESSAGE = 15;

  private final ManualRuntime runtime = new ManualRuntime(1);
  private final FilterEvaluator evaluator = new FilterEvaluator(runtime);
  private final RequestDispatcher dispatcher = new RequestDispatcher();
  private final List<Pull> pulls = new ArrayList<>();
  private final List<EncodedMessage> messages =
      IntStream.range(0, 10).mapToObj(FilterEvaluatorTest::createMessage).toList();
  private final PullFilter costlyFilter =
      new PullFilter(
          _ -> {
            runtime.getClock().advanceMs(MS_PER_MESSAGE);
            return false;
          },
          PullFilter.NO_MESSAGES,
          Limits.MAX_FILTER_LENGTH);

  @AutoClose("finishAndReleaseAll")
  private final EmbeddedChannel heavy = openChannel();

  @AutoClose("finishAndReleaseAll")
  private final EmbeddedChannel light = openChannel();

  @Test
  void costlyFilterRunsOffTheEventLoopInSlicesThatConnectionsTakeInTurn() {
    registerPullHandler();
    List.of(heavy, heavy, heavy, light).forEach(FilterEvaluatorTest::writePull);

    pulls.forEach(
        pull -> {
          var _ = evaluator.takeMessages(pull, messages, messages.size());
        });
    runtime.runTasks();
    assertThat(pulls).extracting(Pull::getOffset).containsOnly(0L);

    for (int slice = 0; slice < 3; slice++) {
      List<Runnable> tasks = runtime.takeBlockingTasks();
      assertThat(tasks).hasSize(1);
      tasks.getFirst().run();
      runtime.runTasks();
    }
    assertThat(pulls).extracting(Pull::getOffset).containsExactly(2L, 2L, 0L, 2L);
  }

  private void registerPullHandler() {
    ClusterClient cluster =
        new ClusterClient(
            runtime, List.of(ServerAddress.parse("node:7400")), Duration.ofSeconds(1));
    SessionRegistry sessions =
        new SessionRegistry(new Gateway(cluster, 0, 0, HostAddress.UNKNOWN, () -> true), 16 << 20);
    TopicMetadata topic =
        new TopicMetadata(
            1,
            "orders",
            TopicConfig.DEFAULT,
            1,
            1,
            List.of(new QueueRange(0, 0, 1, HashRange.ALL)));
    LocalQueue queue = new LocalQueue(topic, topic.listQueues().getFirst());
    dispatcher.registerHandler(
        RequestCode.PULL_MESSAGE,
        request -> {
          pulls.add(
              new Pull(
                  request,
                  sessions.getSession(request),
                  queue,
                  0,
                  0,
                  _ -> costlyFilter,
                  0,
                  Duration.ZERO));
          return pulls.getLast();
        });
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    RemotingConnection.serveChannel(channel, null, new ConnectionBudgets(1 << 20), dispatcher);
    return channel;
  }

  private static void writePull(EmbeddedChannel channel) {
    ByteBuf frame = Unpooled.buffer();
    HeaderFormat.JSON.writeFrame(
        frame,
        new RemotingHeader(
            RequestCode.PULL_MESSAGE.getCode(),
            0,
            1,
            0,
            "",
            Map.of("queueOffset", "0", "maxMsgNums", "32")),
        List.of());
    channel.writeInbound(frame);
  }

  private static EncodedMessage createMessage(int offset) {
    return new EncodedMessage(
        new RocketMqMessage(
            new Envelope(0, HostAddress.UNKNOWN, 0, 0), new HashMap<>(), new byte[0]),
        new StoreLocation("orders", 0, 0, offset, 0, HostAddress.UNKNOWN, 0),
        /* recordId= */ 0,
        /* keyHash= */ 0,
        /* origin= */ null,
        /* addressee= */ null);
  }
}
