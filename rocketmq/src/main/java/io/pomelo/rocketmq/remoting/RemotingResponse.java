package io.pomelo.rocketmq.remoting;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;

/** A response, whose body is the concatenation of {@code bodyParts}. */
public record RemotingResponse(
    int code, String remark, Map<String, String> fields, List<byte[]> bodyParts) {
  public static final RemotingResponse EMPTY = ofFields(Map.of());

  /** A remark may quote a client's value, which can be as long as a frame. */
  private static final int MAX_REMARK_LENGTH = 2048;

  public static RemotingResponse ofFields(Map<String, String> fields) {
    return new RemotingResponse(ResponseCode.SUCCESS, "", fields, List.of());
  }

  public static RemotingResponse ofField(String name, long value) {
    return ofFields(Map.of(name, Long.toString(value)));
  }

  public static RemotingResponse ofJson(Object body) {
    return ofText(JsonBodies.formatValue(body));
  }

  /** Returns a response whose body has {@code valuesByQueue} as its {@code offsetTable}. */
  public static RemotingResponse ofOffsetTable(Map<?, ?> valuesByQueue) {
    return ofText("{\"offsetTable\":" + JsonBodies.formatObjectKeyedMap(valuesByQueue) + "}");
  }

  public static RemotingResponse ofError(int code, String remark) {
    return new RemotingResponse(
        code,
        remark.substring(0, Math.min(remark.length(), MAX_REMARK_LENGTH)),
        Map.of(),
        List.of());
  }

  private static RemotingResponse ofText(String body) {
    return new RemotingResponse(ResponseCode.SUCCESS, "", Map.of(), List.of(body.getBytes(UTF_8)));
  }
}
