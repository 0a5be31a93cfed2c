package io.pomelo.rocketmq.remoting;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RemotingConnectionTest {
  private static final int BUDGET_BYTES = 200_000;

  private final ConnectionBudgets budgets = new ConnectionBudgets(BUDGET_BYTES);
  private final RequestDispatcher dispatcher = new RequestDispatcher();
  private final List<CompletableFuture<RemotingResponse>> unansweredSends = new ArrayList<>();
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @BeforeEach
  void registerHandler() {
    dispatcher.registerHandler(
        RequestCode.SEND_MESSAGE_V2,
        _ -> {
          unansweredSends.add(new CompletableFuture<>());
          return unansweredSends.getLast();
        });
  }

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void unansweredRequestsPauseOnlyTheConnectionThatHoldsThem() {
    EmbeddedChannel busy = openChannel();
    EmbeddedChannel other = openChannel();
    busy.writeInbound(encodeSend(BUDGET_BYTES));
    other.writeInbound(encodeSend(10));
    assertThat(busy.config().isAutoRead()).isFalse();
    assertThat(other.config().isAutoRead()).isTrue();

    unansweredSends.getFirst().complete(RemotingResponse.EMPTY);
    assertThat(readResponseCode(busy)).isEqualTo(ResponseCode.SUCCESS);
    assertThat(busy.config().isAutoRead()).isTrue();
  }

  @Test
  void largeFrameIsRefusedWhileAStalledOneFillsTheBudget() {
    EmbeddedChannel stalled = openChannel();
    stalled.writeInbound(encodeSend(2 * BUDGET_BYTES).slice(0, BUDGET_BYTES + 1));
    EmbeddedChannel channel = openChannel();
    ByteBuf frame = encodeSend(BUDGET_BYTES);
    channel.writeInbound(frame.readRetainedSlice(BUDGET_BYTES / 2), frame, encodeSend(10));
    assertThat(readResponseCode(channel)).isEqualTo(ResponseCode.SYSTEM_ERROR);
    assertThat(unansweredSends).hasSize(1);

    advanceSeconds(stalled, 40);
    assertThat(stalled.isOpen()).isFalse();
    assertThat(budgets.partialFrames().isExceeded()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void headerWithThousandsOfFieldsClosesItsConnection(HeaderFormat format) {
    Map<String, String> fields =
        IntStream.range(0, 5000).boxed().collect(Collectors.toMap(String::valueOf, _ -> ""));
    ByteBuf frame = Unpooled.buffer();
    format.writeFrame(
        frame,
        new RemotingHeader(RequestCode.SEND_MESSAGE_V2.getCode(), 0, 1, 0, "", fields),
        List.of());
    EmbeddedChannel channel = openChannel();

    channel.writeInbound(frame);

    assertThat(channel.isOpen()).isFalse();
    assertThat(unansweredSends).isEmpty();
  }

  @Test
  void incompleteHeadersCountTowardTheBudget() {
    for (int i = 0; i < 3; i++) {
      openChannel()
          .writeInbound(
              Unpooled.buffer()
                  .writeInt(BUDGET_BYTES + 4)
                  .writeInt(BUDGET_BYTES)
                  .writeZero(BUDGET_BYTES * 2 / 3));
    }

    assertThat(channels).extracting(EmbeddedChannel::isOpen).containsExactly(true, true, false);
  }

  @Test
  void pullsDoNotCountTowardTheRequestQuota() {
    assertThat(List.of(RequestCode.PULL_MESSAGE, RequestCode.LITE_PULL_MESSAGE))
        .noneMatch(RequestCode::countsTowardRequestQuota);
  }

  @Test
  void silentConnectionIsClosedAfterFourHeartbeatIntervals() {
    EmbeddedChannel channel = openChannel();
    advanceSeconds(channel, 110);
    channel.writeInbound(encodeSend(10));
    advanceSeconds(channel, 119);
    assertThat(channel.isOpen()).isTrue();
    advanceSeconds(channel, 11);
    assertThat(channel.isOpen()).isFalse();
  }

  private EmbeddedChannel openChannel() {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    RemotingConnection.serveChannel(channel, null, budgets, dispatcher);
    channels.add(channel);
    return channel;
  }

  private static void advanceSeconds(EmbeddedChannel channel, int seconds) {
    for (int i = 0; i < seconds; i++) {
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
  }

  private static ByteBuf encodeSend(int bodySize) {
    ByteBuf frame = Unpooled.buffer();
    HeaderFormat.JSON.writeFrame(
        frame,
        new RemotingHeader(RequestCode.SEND_MESSAGE_V2.getCode(), 0, 1, 0, "", Map.of()),
        List.of(new byte[bodySize]));
    return frame;
  }

  private static int readResponseCode(EmbeddedChannel channel) {
    channel.runPendingTasks();
    ByteBuf frame = channel.readOutbound();
    int code = HeaderFormat.JSON.decodeHeader(frame.skipBytes(HeaderFormat.PREFIX_SIZE)).code();
    frame.release();
    return code;
  }
}
