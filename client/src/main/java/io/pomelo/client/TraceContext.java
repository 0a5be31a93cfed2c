package io.pomelo.client;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A W3C trace context. A message carries it in the properties "traceparent" and "tracestate", which
 * transactions, timers, retries and dead letters all preserve.
 *
 * @param traceParent {@code VERSION-TRACE_ID-PARENT_ID-FLAGS}, in lowercase hexadecimal
 * @param traceState vendor data, which is not interpreted; empty if there is none
 */
public record TraceContext(String traceParent, String traceState) {
  public static final String TRACE_PARENT_PROPERTY = "traceparent";
  public static final String TRACE_STATE_PROPERTY = "tracestate";

  /** Version ff and all-zero ids are invalid. Only a version after 00 may have further fields. */
  private static final Pattern TRACE_PARENT =
      Pattern.compile(
          "(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})(?<traceId>[0-9a-f]{32})"
              + "-(?!0{16})(?<parentId>[0-9a-f]{16})-[0-9a-f]{2}(-.*)?");

  /** Throws {@link IllegalArgumentException} if {@code traceParent} is malformed. */
  public TraceContext {
    Objects.requireNonNull(traceState, "traceState");
    matchFields(traceParent);
  }

  public TraceContext(String traceParent) {
    this(traceParent, "");
  }

  /** Returns nothing if the {@code traceparent} property is missing or malformed. */
  public static Optional<TraceContext> fromProperties(Map<String, String> properties) {
    return Optional.ofNullable(properties.get(TRACE_PARENT_PROPERTY))
        .filter(TRACE_PARENT.asMatchPredicate())
        .map(parent -> new TraceContext(parent, properties.getOrDefault(TRACE_STATE_PROPERTY, "")));
  }

  public String getTraceId() {
    return matchFields(traceParent).group("traceId");
  }

  /** Returns the id of the span that sent the message. */
  public String getParentId() {
    return matchFields(traceParent).group("parentId");
  }

  private static Matcher matchFields(String traceParent) {
    Matcher fields = TRACE_PARENT.matcher(traceParent);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "traceParent '"
              + traceParent
              + "' must have the form 00-TRACE_ID-PARENT_ID-FLAGS, with 32, 16 and 2 lowercase hexadecimal digits and non-zero ids");
    }
    return fields;
  }
}
