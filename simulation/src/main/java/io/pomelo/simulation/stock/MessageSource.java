package io.pomelo.simulation.stock;

import io.pomelo.connector.message.MessageProperties;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Limits;
import io.pomelo.simulation.kernel.SeededRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The message objects that one application passes to its producer. */
final class MessageSource {
  private static final long MAX_DELAY_MS = 8000;

  /**
   * A Remoting key has the milliseconds since the start of the month, of which a node uses this
   * period.
   */
  private static final long KEY_PERIOD_MS = TimeUnit.MINUTES.toMillis(15);

  /** The same object can be sent again, with its id. */
  record MessageObject(Map<String, String> properties, String body) {
    boolean isTransactional() {
      return properties.containsKey(MessageProperties.TRANSACTIONAL);
    }
  }

  private final SeededRandom random;
  private final Clock clock;
  private final ClientKind kind;
  private final long processId;
  private @Nullable MessageObject previous;
  private int objectCount;

  MessageSource(SeededRandom random, Clock clock, ClientKind kind) {
    this.random = random;
    this.clock = clock;
    this.kind = kind;
    processId = random.nextLong();
  }

  MessageObject drawMessage() {
    if (previous == null || !kind.canReuseIds() || random.nextBoolean(0.75)) {
      previous = createMessage();
    }
    return previous;
  }

  private MessageObject createMessage() {
    Map<String, String> properties = new LinkedHashMap<>();
    properties.put(
        MessageProperties.UNIQUE_KEY,
        kind.canReuseIds() && random.nextBoolean(0.1)
            ? "assigned-" + random.nextInt(3)
            : "%020X%08X%04X"
                .formatted(
                    processId,
                    Math.floorMod(clock.getWallTimeMs(), KEY_PERIOD_MS),
                    objectCount++ & 0xFFFF));
    if (random.nextBoolean()) {
      properties.put(MessageProperties.SHARDING_KEY, "order-" + random.nextLogUniform(1, 20));
    }
    double share = random.nextDouble();
    if (share < 0.25 && kind != ClientKind.REMOTING_ASYNC) {
      properties.put(MessageProperties.TRANSACTIONAL, "true");
    } else if (share < 0.85) {
      long delayMs =
          random.nextBoolean(0.03) ? 2 * Limits.MAX_DELAY_MS : random.nextLong(1, MAX_DELAY_MS);
      if (kind.usesGrpc() || random.nextBoolean()) {
        properties.put("TIMER_DELIVER_MS", Long.toString(clock.getWallTimeMs() + delayMs));
      } else {
        properties.put("TIMER_DELAY_MS", Long.toString(delayMs));
      }
    }
    return new MessageObject(properties, "body-" + random.nextInt(2));
  }
}
