package io.pomelo.grpc.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.pomelo.protocol.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Shows through HTTP/2 pings whether a client reads its connection. The library's own keep-alive
 * has a minimum interval of 10 s.
 */
public final class PingProbe {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Differs from the payloads of the library's pings. */
  private static final long PAYLOAD = 0x706f6d656c6fL;

  /** The pings of {@link #requestAnswer} have a payload of their own. */
  private static final long REQUEST_PAYLOAD = PAYLOAD + 1;

  private final ArrayDeque<CompletableFuture<Boolean>> answers = new ArrayDeque<>();
  private final Channel channel;
  private final Clock clock;
  private long sentNanos;
  private long confirmedNanos;
  private long silenceStartNanos;
  private boolean isListening;
  private boolean isUnanswered;

  PingProbe(Channel channel, Clock clock) {
    this.channel = channel;
    this.clock = clock;
    sentNanos = clock.getMonotonicNanos();
    confirmedNanos = sentNanos;
    channel.closeFuture().addListener(_ -> answers.forEach(answer -> answer.complete(false)));
  }

  /** Call this periodically for as long as the other methods are of interest. */
  public void sendPingIfDue(long nowNanos) {
    if (!isUnanswered && nowNanos - sentNanos >= INTERVAL_NANOS) {
      long startNanos = clock.getMonotonicNanos();
      if (trySendPing(PAYLOAD)) {
        isUnanswered = true;
        sentNanos = startNanos;
        silenceStartNanos = startNanos;
      }
    }
  }

  /** Sends a ping now, and returns whether the client answers before the connection closes. */
  CompletableFuture<Boolean> requestAnswer() {
    if (!channel.isOpen() || !trySendPing(REQUEST_PAYLOAD)) {
      return CompletableFuture.completedFuture(false);
    }
    answers.add(new CompletableFuture<>());
    return answers.getLast();
  }

  private boolean trySendPing(long payload) {
    ChannelHandlerContext context = channel.pipeline().context(Http2ConnectionHandler.class);
    if (context == null) {
      return false;
    }
    Http2ConnectionHandler handler = (Http2ConnectionHandler) context.handler();
    if (!isListening) {
      isListening = true;
      addAnswerListener(handler.decoder());
    }
    var _ = handler.encoder().writePing(context, false, payload, context.newPromise());
    channel.flush();
    return true;
  }

  /** Returns for how long a ping has been unanswered, and no call has arrived. */
  public long getSilenceNanos(long nowNanos) {
    return isUnanswered ? nowNanos - silenceStartNanos : 0;
  }

  /** Returns whether the client has answered a ping that was sent after {@code timeNanos}. */
  public boolean isConfirmedAfter(long timeNanos) {
    return confirmedNanos - timeNanos > 0;
  }

  void recordCall() {
    silenceStartNanos = clock.getMonotonicNanos();
  }

  private void addAnswerListener(Http2ConnectionDecoder decoder) {
    decoder.frameListener(
        new Http2FrameListenerDecorator(decoder.frameListener()) {
          @Override
          public void onPingAckRead(ChannelHandlerContext context, long payload)
              throws Http2Exception {
            if (payload == PAYLOAD) {
              isUnanswered = false;
              confirmedNanos = sentNanos;
            } else if (payload == REQUEST_PAYLOAD && !answers.isEmpty()) {
              answers.remove().complete(true);
            } else {
              super.onPingAckRead(context, payload);
            }
          }
        });
  }
}
