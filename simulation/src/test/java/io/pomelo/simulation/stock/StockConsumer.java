package io.pomelo.simulation.stock;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.cluster.BrokerNames;
import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.ResponseCode;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Models one process of a Remoting consumer that reads all queues of a topic, with the rules of
 * journal/remoting-positions.md. It takes no locks, and its timers are shorter than the client's.
 */
public final class StockConsumer {
  private static final int PULL_MESSAGE = 11;
  private static final int QUERY_CONSUMER_OFFSET = 14;
  private static final int UPDATE_CONSUMER_OFFSET = 15;
  private static final int HEART_BEAT = 34;

  private static final int COMMIT_OFFSET_FLAG = 1;
  private static final int LONG_POLL_FLAG = 2;
  private static final int SUBSCRIPTION_FLAG = 4;
  private static final int LITE_PULL_FLAG = 16;
  private static final int QUEUE_OFFSET_INDEX = 20;

  private static final int MAX_BUFFER_SIZE = 8;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(700);
  private static final Pattern BODY = Pattern.compile("<message (\\d+)>");

  /** The names of a subscription, and the nodes of its broker. */
  public record Target(String group, String topic, List<Machine> nodes) {}

  private record Delivery(long offset, int number) {}

  private static final class QueueState {
    final int id;
    final ArrayDeque<Delivery> buffer = new ArrayDeque<>();

    /** -1 until the next offset query. */
    long pullOffset = -1;

    long commitOffset = -1;

    QueueState(int id) {
      this.id = id;
    }
  }

  private final ClientRuntime runtime;
  private final Target target;
  private final ConsumerKind kind;
  private final String clientId;
  private final IntConsumer handler;
  private final Consumer<String> trace;
  private final List<QueueState> queues = new ArrayList<>();
  private @Nullable RemotingChannel channel;
  private int lastOpaque;
  private boolean isStopped;

  /** {@code handler} receives the argument of {@link #formatBody}. */
  public StockConsumer(
      ClientRuntime runtime,
      Target target,
      ConsumerKind kind,
      String clientId,
      IntConsumer handler,
      Consumer<String> trace) {
    this.runtime = runtime;
    this.target = target;
    this.kind = kind;
    this.clientId = clientId;
    this.handler = handler;
    this.trace = trace;
    scheduleStep(REPORT_INTERVAL, this::reportOffsets);
  }

  public static String formatBody(int number) {
    return "<message " + number + ">";
  }

  public static int parseBody(String text) {
    Matcher matcher = BODY.matcher(text);
    if (!matcher.find()) {
      throw new IllegalArgumentException("a message has no body of formatBody: " + text);
    }
    return Integer.parseInt(matcher.group(1));
  }

  /** Starts to read the queues that a new route adds. */
  public void raiseQueueCount(int queueCount) {
    while (queues.size() < queueCount) {
      QueueState queue = new QueueState(queues.size());
      queues.add(queue);
      scheduleStep(Duration.ZERO, () -> pullQueue(queue));
      scheduleStep(Duration.ZERO, () -> handleMessage(queue));
    }
  }

  /** The next request goes to a random node. */
  public void breakConnection() {
    runtime.execute(
        () -> {
          if (channel != null) {
            channel.closeChannel();
          }
        });
  }

  /** Ends the process without a final report. */
  public void killProcess() {
    isStopped = true;
    breakConnection();
  }

  private void scheduleStep(Duration delay, Runnable step) {
    runtime.schedule(
        delay,
        () -> {
          if (!isStopped) {
            step.run();
          }
        });
  }

  private RemotingChannel getChannel() {
    if (channel == null || !channel.isOpen()) {
      Machine node = target.nodes().get(runtime.getRandom().nextInt(target.nodes().size()));
      trace.accept("connects to node " + node.getConfig().nodeId());
      channel = new RemotingChannel(runtime, node);
      // A heartbeat has its own timer, so it can follow a connection's first requests.
      if (runtime.getRandom().nextBoolean()) {
        sendHeartbeat();
      }
    }
    return channel;
  }

  private void sendHeartbeat() {
    String body =
        """
        {"clientID":"%s","consumerDataSet":[{"groupName":"%s","consumeType":"%s",\
        "messageModel":"CLUSTERING","consumeFromWhere":"CONSUME_FROM_FIRST_OFFSET",\
        "subscriptionDataSet":[{"topic":"%s","subString":"*"}]}]}\
        """
            .formatted(
                clientId,
                target.group(),
                kind == ConsumerKind.PUSH ? "CONSUME_PASSIVELY" : "CONSUME_ACTIVELY",
                target.topic());
    getChannel().sendRequest(HEART_BEAT, ++lastOpaque, Map.of(), body, _ -> {});
  }

  private void reportOffsets() {
    for (QueueState queue : queues) {
      if (queue.commitOffset >= 0) {
        trace.accept("reports %d in queue %d".formatted(queue.commitOffset, queue.id));
        Map<String, String> fields = createFields(queue);
        fields.put("commitOffset", Long.toString(queue.commitOffset));
        getChannel()
            .sendFrame(
                UPDATE_CONSUMER_OFFSET, ++lastOpaque, RemotingHeader.ONE_WAY_FLAG, fields, "");
      }
    }
    sendHeartbeat();
    scheduleStep(REPORT_INTERVAL, this::reportOffsets);
  }

  private Map<String, String> createFields(QueueState queue) {
    return new HashMap<>(
        Map.of(
            "consumerGroup", target.group(),
            "topic", target.topic(),
            "bname", BrokerNames.formatName(target.nodes().getFirst().getConfig().groupId()),
            "queueId", Integer.toString(queue.id)));
  }

  private void sendRequest(int code, Map<String, String> fields, Consumer<Response> onResponse) {
    getChannel()
        .sendRequest(
            code,
            ++lastOpaque,
            fields,
            "",
            response -> scheduleStep(Duration.ZERO, () -> onResponse.accept(response)));
  }

  private void pullQueue(QueueState queue) {
    if (queue.pullOffset < 0) {
      queryOffset(queue);
      return;
    }
    if (queue.buffer.size() >= (kind == ConsumerKind.PULL ? 1 : MAX_BUFFER_SIZE)) {
      scheduleStep(RETRY_DELAY, () -> pullQueue(queue));
      return;
    }
    int flags =
        switch (kind) {
          case PUSH -> LONG_POLL_FLAG | (queue.commitOffset > 0 ? COMMIT_OFFSET_FLAG : 0);
          case LITE_PULL -> LONG_POLL_FLAG | SUBSCRIPTION_FLAG | LITE_PULL_FLAG;
          case PULL -> SUBSCRIPTION_FLAG;
        };
    Map<String, String> fields = createFields(queue);
    fields.put("queueOffset", Long.toString(queue.pullOffset));
    fields.put("maxMsgNums", Integer.toString(runtime.getRandom().nextInt(1, 5)));
    fields.put("sysFlag", Integer.toString(flags));
    fields.put("suspendTimeoutMillis", "2000");
    if (kind == ConsumerKind.PUSH) {
      fields.put("commitOffset", Long.toString(queue.commitOffset));
    } else {
      fields.put("subscription", "*");
    }
    sendRequest(PULL_MESSAGE, fields, response -> handlePullResponse(queue, response));
  }

  private void queryOffset(QueueState queue) {
    sendRequest(
        QUERY_CONSUMER_OFFSET,
        createFields(queue),
        response -> {
          if (response.code() == ResponseCode.SUCCESS) {
            queue.pullOffset = response.getLong("offset");
            queue.commitOffset = queue.pullOffset;
            trace.accept("starts at %d in queue %d".formatted(queue.pullOffset, queue.id));
          }
          scheduleStep(RETRY_DELAY, () -> pullQueue(queue));
        });
  }

  private void handlePullResponse(QueueState queue, Response response) {
    if (!response.fields().containsKey("nextBeginOffset")) {
      scheduleStep(RETRY_DELAY, () -> pullQueue(queue));
      return;
    }
    long nextOffset = response.getLong("nextBeginOffset");
    trace.accept(
        "pulls %d in queue %d: code %d, next %d"
            .formatted(queue.pullOffset, queue.id, response.code(), nextOffset));
    queue.pullOffset = nextOffset;
    for (ByteBuf body = response.body(); body.isReadable(); ) {
      ByteBuf message = body.readSlice(body.getInt(body.readerIndex()));
      queue.buffer.add(
          new Delivery(
              message.getLong(QUEUE_OFFSET_INDEX), parseBody(message.toString(ISO_8859_1))));
    }
    if (kind == ConsumerKind.PUSH && response.code() == ResponseCode.PULL_OFFSET_MOVED) {
      queue.buffer.clear();
      queue.pullOffset = -1;
      queue.commitOffset = nextOffset;
    } else if (kind == ConsumerKind.PUSH && queue.buffer.isEmpty()) {
      queue.commitOffset = Math.max(queue.commitOffset, nextOffset);
    }
    scheduleStep(
        response.code() == ResponseCode.SUCCESS ? Duration.ZERO : RETRY_DELAY,
        () -> pullQueue(queue));
  }

  private void handleMessage(QueueState queue) {
    Delivery delivery = queue.buffer.poll();
    if (delivery != null) {
      handler.accept(delivery.number());
      queue.commitOffset = delivery.offset() + 1;
    }
    scheduleStep(
        Duration.ofMillis(runtime.getRandom().nextInt(20, 200)), () -> handleMessage(queue));
  }
}
