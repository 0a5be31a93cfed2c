package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.Wire;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * ALTER_TOPIC. A null setting keeps its value; {@link TopicConfig} defines the others.
 *
 * @param attributes changes of the {@link TopicAttributes}
 * @param keepsAttributes whether an attribute that has a value keeps it, from format version 3
 */
public record AlterTopicRequest(
    UUID operationId,
    String name,
    @Nullable Long retentionMs,
    @Nullable TransactionOrder transactionOrder,
    @Nullable Long retentionBytes,
    @Nullable Long backlogQuotaBytes,
    @Nullable BacklogPolicy backlogPolicy,
    @Nullable Long transactionTimeoutMs,
    Map<String, String> attributes,
    boolean keepsAttributes,
    @Nullable Long minRetentionMs)
    implements MetadataChangeRequest {
  public AlterTopicRequest {
    TopicNames.checkName(name);
    TopicConfig.checkValues(
        retentionMs, retentionBytes, backlogQuotaBytes, transactionTimeoutMs, minRetentionMs);
  }

  public AlterTopicRequest(
      UUID operationId,
      String name,
      @Nullable Long retentionMs,
      @Nullable TransactionOrder transactionOrder,
      @Nullable Long retentionBytes,
      @Nullable Long backlogQuotaBytes,
      @Nullable BacklogPolicy backlogPolicy,
      @Nullable Long transactionTimeoutMs) {
    this(
        operationId,
        name,
        retentionMs,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeoutMs,
        Map.of(),
        false,
        null);
  }

  public AlterTopicRequest withMinRetentionMs(@Nullable Long ageMs) {
    return new AlterTopicRequest(
        operationId,
        name,
        retentionMs,
        transactionOrder,
        retentionBytes,
        backlogQuotaBytes,
        backlogPolicy,
        transactionTimeoutMs,
        attributes,
        keepsAttributes,
        ageMs);
  }

  public static AlterTopicRequest ofAttributes(
      UUID operationId, String name, Map<String, String> attributes) {
    return new AlterTopicRequest(
        operationId, name, null, null, null, null, null, null, Map.copyOf(attributes), false, null);
  }

  public static AlterTopicRequest ofMissingAttributes(
      UUID operationId, String name, Map<String, String> attributes) {
    return new AlterTopicRequest(
        operationId, name, null, null, null, null, null, null, Map.copyOf(attributes), true, null);
  }

  public static AlterTopicRequest decode(ByteBuf source) {
    return new AlterTopicRequest(
        Wire.readUuid(source),
        Wire.readString(source),
        readOptional(source, Wire::readVarLong),
        readOptional(source, TransactionOrder::decode),
        readOptional(source, Wire::readVarLong),
        readOptional(source, Wire::readVarLong),
        readOptional(source, BacklogPolicy::decode),
        readOptional(source, Wire::readVarLong),
        source.isReadable() ? TopicAttributes.readValues(source) : Map.of(),
        readKeepsAttributes(source),
        source.isReadable() ? Wire.readVarLong(source) : null);
  }

  /** The value false is written only before a {@code minRetentionMs}. */
  private static boolean readKeepsAttributes(ByteBuf source) {
    if (source.readableBytes() == 1 && !source.getBoolean(source.readerIndex())) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "ALTER_TOPIC ends before its min-retention");
    }
    return source.isReadable() && source.readBoolean();
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, name);
    writeOptional(target, retentionMs, Wire::writeVarLong);
    writeOptional(target, transactionOrder, (buffer, order) -> order.encode(buffer));
    writeOptional(target, retentionBytes, Wire::writeVarLong);
    writeOptional(target, backlogQuotaBytes, Wire::writeVarLong);
    writeOptional(target, backlogPolicy, (buffer, policy) -> policy.encode(buffer));
    writeOptional(target, transactionTimeoutMs, Wire::writeVarLong);
    if (!attributes.isEmpty() || keepsAttributes || minRetentionMs != null) {
      TopicAttributes.writeValues(target, attributes);
    }
    if (keepsAttributes || minRetentionMs != null) {
      target.writeBoolean(keepsAttributes);
    }
    if (minRetentionMs != null) {
      Wire.writeVarLong(target, minRetentionMs);
    }
  }

  /** Returns whether the request names a setting, and not only attributes. */
  public boolean hasSettings() {
    return Stream.of(
            retentionMs,
            transactionOrder,
            retentionBytes,
            backlogQuotaBytes,
            backlogPolicy,
            transactionTimeoutMs,
            minRetentionMs)
        .anyMatch(Objects::nonNull);
  }

  /** Returns {@code config} with this request's settings replaced. */
  public TopicConfig overrideSettings(TopicConfig config) {
    return new TopicConfig(
        Objects.requireNonNullElse(retentionMs, config.retentionMs()),
        Objects.requireNonNullElse(transactionOrder, config.transactionOrder()),
        Objects.requireNonNullElse(retentionBytes, config.retentionBytes()),
        Objects.requireNonNullElse(backlogQuotaBytes, config.backlogQuotaBytes()),
        Objects.requireNonNullElse(backlogPolicy, config.backlogPolicy()),
        Objects.requireNonNullElse(transactionTimeoutMs, config.transactionTimeoutMs()),
        Objects.requireNonNullElse(minRetentionMs, config.minRetentionMs()));
  }

  private static <T> @Nullable T readOptional(ByteBuf source, Function<ByteBuf, T> decoder) {
    return source.readBoolean() ? decoder.apply(source) : null;
  }

  private static <T> void writeOptional(
      ByteBuf target, @Nullable T value, BiConsumer<ByteBuf, T> encoder) {
    target.writeBoolean(value != null);
    if (value != null) {
      encoder.accept(target, value);
    }
  }
}
