package io.pomelo.simulation.stock;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.client.TransactionState;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.connector.message.RocketMqMessage;
import io.pomelo.connector.producer.SendRelay;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a stock client and a connector exchange, without the encoding of either protocol. */
sealed interface StockFrame {
  record Send(
      int requestId, ClientKind kind, String clientId, int queueNumber, RocketMqMessage message)
      implements StockFrame {}

  /** The RST_STREAM of a gRPC call. */
  record Cancellation(int requestId) implements StockFrame {}

  record Recall(int requestId, String handle) implements StockFrame {}

  record Decision(MessageId transactionId, TransactionState state) implements StockFrame {}

  record Heartbeat() implements StockFrame {}

  record ProbeAnswer() implements StockFrame {}

  /**
   * {@code failure} is null for a success, and {@code acknowledgement} unless a send has succeeded.
   */
  record Response(
      int requestId,
      @Nullable Throwable failure,
      SendRelay.@Nullable Acknowledgement acknowledgement)
      implements StockFrame {}

  record Probe() implements StockFrame {}

  record Check(MessageId transactionId, RocketMqMessage message) implements StockFrame {}

  /** Lets a simulated socket carry a frame, as its index. */
  final class Codec {
    private final List<StockFrame> frames = new ArrayList<>();

    ByteBuf encodeFrame(StockFrame frame) {
      frames.add(frame);
      return Unpooled.copyInt(frames.size() - 1);
    }

    StockFrame decodeFrame(ByteBuf bytes) {
      return frames.get(bytes.getInt(bytes.readerIndex()));
    }
  }
}
