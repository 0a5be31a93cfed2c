package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Named values that adapters store with topics. Brokers do not interpret them.
 *
 * @param version the metadata version of the last change; 0 if there has been none
 */
public record TopicAttributes(long version, Map<String, Map<String, String>> valuesByTopic)
    implements Encodable {
  public static final TopicAttributes EMPTY = new TopicAttributes(0, Map.of());

  private static final int MAX_TOPIC_BYTES = 1024;

  /** Every change copies the whole table into each group's log. */
  private static final int MAX_TABLE_BYTES = 1 << 20;

  public static TopicAttributes decode(ByteBuf source) {
    return new TopicAttributes(
        Wire.readVarLong(source), readMap(source, MAX_TABLE_BYTES, TopicAttributes::readValues));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, version);
    writeMap(target, valuesByTopic, TopicAttributes::writeValues);
  }

  public Map<String, String> getValues(String topic) {
    return valuesByTopic.getOrDefault(topic, Map.of());
  }

  /**
   * Returns the table with the topic's {@code changes}, or this one if they change nothing. An
   * empty value removes its name.
   */
  TopicAttributes changeValues(String topic, Map<String, String> changes, long newVersion) {
    Map<String, String> values = new HashMap<>(getValues(topic));
    values.putAll(changes);
    values.values().removeIf(String::isEmpty);
    TopicAttributes changed = replaceValues(topic, values, newVersion);
    if (!changes.isEmpty()) {
      changed.checkSizes(Set.of(topic));
    }
    return changed;
  }

  /** Returns the table in which exactly the topics of {@code newValues} have {@code name}. */
  TopicAttributes replaceAttribute(String name, Map<String, String> newValues, long newVersion) {
    Map<String, Map<String, String>> table = new HashMap<>(valuesByTopic);
    newValues.keySet().forEach(topic -> table.putIfAbsent(topic, Map.of()));
    table.replaceAll(
        (topic, previous) -> {
          Map<String, String> values = new HashMap<>(previous);
          values.compute(name, (key, value) -> newValues.get(topic));
          return Map.copyOf(values);
        });
    table.values().removeIf(Map::isEmpty);
    TopicAttributes changed = new TopicAttributes(newVersion, Map.copyOf(table));
    changed.checkSizes(newValues.keySet());
    return changed;
  }

  private void checkSizes(Set<String> changedTopics) {
    for (String topic : changedTopics) {
      checkSize(
          "size of the topic's attributes",
          target -> writeValues(target, getValues(topic)),
          MAX_TOPIC_BYTES);
    }
    checkSize("size of all topic attributes", this, MAX_TABLE_BYTES);
  }

  TopicAttributes replaceValues(String topic, Map<String, String> values, long newVersion) {
    if (values.equals(getValues(topic))) {
      return this;
    }
    Map<String, Map<String, String>> table = new HashMap<>(valuesByTopic);
    table.put(topic, Map.copyOf(values));
    table.remove(topic, Map.of());
    return new TopicAttributes(newVersion, Map.copyOf(table));
  }

  static Map<String, String> readValues(ByteBuf source) {
    return readMap(source, MAX_TOPIC_BYTES, Wire::readString);
  }

  static void writeValues(ByteBuf target, Map<String, String> values) {
    writeMap(target, values, Wire::writeString);
  }

  private static <V> Map<String, V> readMap(
      ByteBuf source, int maxCount, Function<ByteBuf, V> valueDecoder) {
    Map<String, V> map = new HashMap<>();
    Wire.readList(
            source, maxCount, entry -> Map.entry(Wire.readString(entry), valueDecoder.apply(entry)))
        .forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return Map.copyOf(map);
  }

  /** Sorts the names, so that all replicas write the same bytes. */
  private static <V> void writeMap(
      ByteBuf target, Map<String, V> map, BiConsumer<ByteBuf, V> valueEncoder) {
    Wire.writeVarInt(target, map.size());
    new TreeMap<>(map)
        .forEach(
            (name, value) -> {
              Wire.writeString(target, name);
              valueEncoder.accept(target, value);
            });
  }

  private static void checkSize(String quantity, Encodable value, int maxBytes) {
    ByteBuf encoded = Unpooled.buffer();
    value.encode(encoded);
    Limits.checkLimit(quantity, encoded.readableBytes(), maxBytes, "bytes");
  }
}
