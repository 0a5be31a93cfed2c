package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * Starts an operation that the controller carries out in several steps. The metadata version in the
 * response is the operation's id. It needs format version 4.
 */
public sealed interface OperationRequest extends MetadataChangeRequest
    permits ResetSubscriptionRequest, ReplaceNodeRequest, MoveDeadLettersRequest {
  /** The position in {@link #KINDS} is the wire value. */
  enum Kind {
    RESET,
    NODE_REPLACEMENT,
    DEAD_LETTER_MOVE
  }

  List<Kind> KINDS = List.of(Kind.values());

  /** Reads what {@link #encodeWithKind} wrote. */
  static OperationRequest decodeWithKind(ByteBuf source) {
    return switch (Wire.readEnum(source, KINDS)) {
      case RESET -> ResetSubscriptionRequest.decode(source);
      case DEAD_LETTER_MOVE -> MoveDeadLettersRequest.decode(source);
      case NODE_REPLACEMENT -> ReplaceNodeRequest.decode(source);
    };
  }

  static String describeConsumerGroup(String name) {
    return "consumer group " + name;
  }

  default void encodeWithKind(ByteBuf target) {
    encode(target.writeByte(KINDS.indexOf(getKind())));
  }

  Kind getKind();

  /** Operations with the same subject run one after another, in the order of their ids. */
  String describeSubject();

  /** Returns the number of items by which the operation's progress is counted. */
  int countItems();
}
