package io.pomelo.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.rocketmq.remoting.HeaderFormat;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class RemotingFuzzTest {
  private static final int MAX_REQUEST_COUNT = 16;
  private static final String VALID_SEND = "310&a=others&b=orders&e=0#body";

  /**
   * One request per line: its code, its fields after ampersands, and its body after a number sign.
   */
  private static final String SCRIPTS =
      """
      105&topic=orders
      310&a=shop&b=orders&e=1&f=0&g=1&h=0&j=0&i=TAGS\1paid\2__SHARDINGKEY\1k\2TIMER_DELAY_MS\0015#body
      10&producerGroup=shop&topic=orders&queueId=0&sysFlag=4&properties=TRAN_MSG\1true\2PGROUP\1shop#body
      320&a=shop&b=orders&e=0&m=true#\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\1b\0\3a\1b
      310&a=shop&b=%RETRY%audit&e=0&f=769&j=1&l=2&i=DELAY\0013#body
      37&producerGroup=shop&transactionId=00000000-0-POSITION&commitOrRollback=8
      370&topic=orders&recallHandle=djEgb3JkZXJzIGdyb3VwLTAgMSAy

      34#{"clientID":"c","producerDataSet":[{"groupName":"shop"}],"consumerDataSet":[{"groupName":"audit","subscriptionDataSet":[{"topic":"orders","subString":"paid||x","subVersion":1}]}]}
      38&consumerGroup=audit
      41#{"consumerGroup":"audit","clientId":"c","mqSet":[{"topic":"orders","queueId":0}]}
      14&consumerGroup=audit&topic=orders&queueId=0
      11&consumerGroup=audit&topic=orders&queueId=0&queueOffset=3&maxMsgNums=2&sysFlag=3&commitOffset=1&suspendTimeoutMillis=900
      222&group=audit&topic=orders&timestamp=1&queueId=0&offset=-1&isForce=true
      15&consumerGroup=audit&topic=orders&queueId=0&commitOffset=2
      42#{"consumerGroup":"audit","clientId":"c","mqSet":[{"topic":"orders","queueId":0}]}
      203&consumerGroup=audit
      35&consumerGroup=audit&producerGroup=shop

      46#{"subscriptionData":{"expressionType":"SQL92","subString":"a BETWEEN 1 AND 2.5"}}
      361&consumerGroup=audit&topic=orders&queueId=0&queueOffset=0&maxMsgNums=2&sysFlag=4&expressionType=SQL92&subscription=TAGS CONTAINS 'ai' OR a > 1
      36&group=audit&offset=POSITION&delayLevel=0&maxReconsumeTimes=1
      33&offset=POSITION
      12&topic=orders&key=order-1&maxNum=2&beginTimestamp=0&endTimestamp=9999999999999
      29&topic=orders&queueId=0&timestamp=5

      17&topic=payments&writeQueueNums=2&readQueueNums=2&perm=6
      200#{"groupName":"audit"}
      201
      202&topic=orders
      208&consumerGroup=stock
      207&groupName=audit
      215&topic=payments
      """;

  static Stream<byte[]> listScripts() {
    try (RequestScript state = new RequestScript()) {
      return Stream.of(
              SCRIPTS
                  .replace("POSITION", Long.toString(state.transactionPosition))
                  .split("\n\n", -1))
          .map(script -> script.getBytes(UTF_8));
    }
  }

  static Stream<byte[]> listStreams() {
    return Stream.of(HeaderFormat.values())
        .map(
            format ->
                ByteBufUtil.getBytes(
                    Unpooled.wrappedBuffer(
                        encodeRequest(format, VALID_SEND),
                        encodeRequest(format, "105&topic=orders"))));
  }

  /**
   * Input: a RocketMQ client's byte stream, for a real adapter and broker. Another connection is
   * still served. Whatever bytes one client sends, in whatever pieces, another client is still
   * served.
   */
  @MethodSource("listStreams")
  @FuzzTest
  void parseFrames(byte[] input) {
    try (FuzzedAdapter adapter = new FuzzedAdapter()) {
      EmbeddedChannel channel = adapter.openChannel();
      int readSize = 1 + input.length % 23;
      for (int offset = 0; offset < input.length && channel.isOpen(); offset += readSize) {
        channel.writeInbound(
            Unpooled.copiedBuffer(input, offset, Math.min(readSize, input.length - offset)));
      }
      adapter.awaitResponses(channel, 0);

      EmbeddedChannel other = adapter.openChannel();
      other.writeInbound(encodeRequest(HeaderFormat.JSON, VALID_SEND));
      assertThat(adapter.awaitResponses(other, 1).getFirst().code())
          .isIn(ResponseCode.SUCCESS, ResponseCode.TOPIC_NOT_EXIST);
    }
  }

  /**
   * Input: up to 16 RocketMQ requests with any fields, bodies and SQL filters. Each gets one
   * response, and none an internal error. Every well-formed frame gets one response, whatever its
   * fields and body.
   */
  @MethodSource("listScripts")
  @FuzzTest
  void serveRequests(byte[] input) {
    try (FuzzedAdapter adapter = new FuzzedAdapter()) {
      EmbeddedChannel channel = adapter.openChannel();
      new String(input, UTF_8)
          .lines()
          .limit(MAX_REQUEST_COUNT)
          .filter(line -> line.matches("\\d{1,3}([&#].*)?"))
          .forEach(
              line -> {
                channel.writeInbound(encodeRequest(HeaderFormat.JSON, line));
                assertThat(adapter.awaitResponses(channel, 1)).as(line).hasSize(1);
              });
    }
  }

  /** Each response waits for the report of its acknowledgement, which gets no answer. */
  @Test
  void storedTimersLeaveTheSendWindowBeforeTheirResponses() {
    try (FuzzedAdapter adapter = new FuzzedAdapter()) {
      EmbeddedChannel channel = adapter.openChannel();
      channel.writeInbound(encodeRequest(HeaderFormat.JSON, VALID_SEND));
      adapter.awaitResponses(channel, 1);
      adapter.ignoreRequests(FrameType.REPORT_ATTEMPTS);
      long previousCount = adapter.getPendingTimerCount();
      String timer = "310&a=shop&b=orders&e=0&i=TIMER_DELAY_SEC\u0001600#" + "x".repeat(64 << 10);

      // A window holds 16 of them.
      for (int index = 0; index < 24; index++) {
        channel.writeInbound(encodeRequest(HeaderFormat.JSON, timer));
        adapter.runForMs(5);
      }

      assertThat(adapter.awaitResponses(channel, 0)).isEmpty();
      assertThat(adapter.getPendingTimerCount() - previousCount).as("stored timers").isEqualTo(24);
    }
  }

  private static ByteBuf encodeRequest(HeaderFormat format, String line) {
    String[] headerAndBody = line.split("#", 2);
    String[] parts = headerAndBody[0].split("&", -1);
    Map<String, String> fields = new LinkedHashMap<>();
    Arrays.stream(parts)
        .map(part -> part.split("=", 2))
        .filter(pair -> pair.length == 2)
        .forEach(pair -> fields.put(pair[0], pair[1]));
    ByteBuf frame = Unpooled.buffer();
    format.writeFrame(
        frame,
        new RemotingHeader(
            Integer.parseInt(parts[0]), RemotingHeader.VERSION_5_5_1, 1, 0, "", fields),
        Arrays.stream(headerAndBody).skip(1).map(body -> body.getBytes(UTF_8)).toList());
    return frame;
  }
}
