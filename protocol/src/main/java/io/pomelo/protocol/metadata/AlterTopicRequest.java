package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** ALTER_TOPIC. A null setting keeps its value. */
public record AlterTopicRequest(
    UUID operationId,
    String name,
    @Nullable Long retentionMs,
    @Nullable TransactionOrder transactionOrder)
    implements TopicChangeRequest {
  public AlterTopicRequest {
    TopicNames.checkName(name);
    if (retentionMs != null) {
      TopicConfig.checkRetention(retentionMs);
    }
  }

  public static AlterTopicRequest decode(ByteBuf source) {
    return new AlterTopicRequest(
        Wire.readUuid(source),
        Wire.readString(source),
        source.readBoolean() ? Wire.readVarLong(source) : null,
        source.readBoolean() ? TransactionOrder.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, name);
    target.writeBoolean(retentionMs != null);
    if (retentionMs != null) {
      Wire.writeVarLong(target, retentionMs);
    }
    target.writeBoolean(transactionOrder != null);
    if (transactionOrder != null) {
      transactionOrder.encode(target);
    }
  }

  /** Returns {@code config} with this request's settings replaced. */
  public TopicConfig overrideSettings(TopicConfig config) {
    return new TopicConfig(
        Objects.requireNonNullElse(retentionMs, config.retentionMs()),
        Objects.requireNonNullElse(transactionOrder, config.transactionOrder()));
  }
}
