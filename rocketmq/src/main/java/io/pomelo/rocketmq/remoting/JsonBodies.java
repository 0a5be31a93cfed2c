package io.pomelo.rocketmq.remoting;

import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads and writes the JSON bodies of control requests. */
final class JsonBodies {
  /** Bounds the size of a tree, and admits a lock request for 100,000 queues. */
  private static final int MAX_TOKEN_COUNT = 1_000_000;

  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build())
              .build());

  private JsonBodies() {}

  static JsonNode parseBody(byte[] body) {
    return MAPPER.readTree(body);
  }

  static String formatValue(Object value) {
    return MAPPER.writeValueAsString(value);
  }

  /**
   * Writes a map whose keys are objects. That is not JSON, but it is what the clients' parser
   * expects.
   */
  static String formatObjectKeyedMap(Map<?, ?> map) {
    return map.entrySet().stream()
        .map(entry -> formatValue(entry.getKey()) + ":" + formatValue(entry.getValue()))
        .collect(Collectors.joining(",", "{", "}"));
  }
}
