package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TraceContextTest {
  private static final String TRACE_ID = "7d1c90e2a4b6483f9a05c3e8f1d27b64";
  private static final String PARENT_ID = "00c4a19e57b2d803";
  private static final String IDS = TRACE_ID + "-" + PARENT_ID;

  @ParameterizedTest
  @ValueSource(strings = {"00-" + IDS + "-01", "01-" + IDS + "-00", "01-" + IDS + "-01-extension"})
  void validParentIsReadFromProperties(String traceParent) {
    TraceContext context =
        TraceContext.fromProperties(Map.of("traceparent", traceParent, "tracestate", "shop=1"))
            .orElseThrow();

    assertThat(context).isEqualTo(new TraceContext(traceParent, "shop=1"));
    assertThat(context.getTraceId()).isEqualTo(TRACE_ID);
    assertThat(context.getParentId()).isEqualTo(PARENT_ID);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00-" + IDS,
        "00-" + IDS + "-0A",
        "00-" + IDS + "-01-",
        "00-" + IDS + "-01-extension",
        "ff-" + IDS + "-01",
        "00-00000000000000000000000000000000-" + PARENT_ID + "-01",
        "00-" + TRACE_ID + "-0000000000000000-01"
      })
  void malformedParentIsRefusedBySendersAndIgnoredByReceivers(String traceParent) {
    assertThatThrownBy(() -> new TraceContext(traceParent))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("traceParent '" + traceParent + "'");
    assertThat(TraceContext.fromProperties(Map.of("traceparent", traceParent))).isEmpty();
  }

  @Test
  void stateWithoutParentIsIgnored() {
    assertThat(TraceContext.fromProperties(Map.of("tracestate", "shop=1"))).isEmpty();
  }
}
