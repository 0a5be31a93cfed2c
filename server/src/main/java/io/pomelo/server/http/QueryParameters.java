package io.pomelo.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The decoded query of a URL. An empty parameter counts as missing. */
record QueryParameters(Map<String, List<String>> valuesByName) {
  /** Returns the value without surrounding whitespace, or an empty string if it is missing. */
  String getText(String name) {
    return getExactText(name).strip();
  }

  String getExactText(String name) {
    return valuesByName.getOrDefault(name, List.of("")).getFirst();
  }

  Optional<Duration> findDuration(String name) {
    String text = getText(name);
    if (text.isEmpty()) {
      return Optional.empty();
    }
    try {
      Duration duration = Units.parseDuration(text);
      Duration maximum = Duration.ofMillis(Limits.MAX_DELAY_MS);
      if (duration.toSeconds() < 1 || duration.compareTo(maximum) > 0) {
        throw new IllegalArgumentException(
            "'" + text + "' must be from 1s to " + Units.formatDuration(maximum));
      }
      return Optional.of(duration);
    } catch (IllegalArgumentException e) {
      throw new HttpException(
          HttpResponseStatus.BAD_REQUEST, "parameter '" + name + "': " + e.getMessage());
    }
  }
}
