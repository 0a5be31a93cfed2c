package io.pomelo.bench.checker;

/** A message as a consumer's handler received it. */
@SuppressWarnings("ArrayRecordComponent") // Never compared; a copy per delivery is too expensive.
public record Delivery(String topic, String key, int queue, long offset, byte[] body) {
  @Override
  public String toString() {
    return "topic " + topic + ", key " + key + ", queue " + queue + ", offset " + offset;
  }
}
