package io.pomelo.micrometer;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Caches the timers of one name by topic and one more tag, since a registry's lookup is costly. */
final class TopicTimers {
  private record Key(String topic, String tagValue) {}

  private final Map<Key, Timer> timers = new ConcurrentHashMap<>();
  private final MeterRegistry registry;
  private final String name;
  private final Tags commonTags;
  private final String tagName;

  TopicTimers(MeterRegistry registry, String name, Tags commonTags, String tagName) {
    this.registry = registry;
    this.name = name;
    this.commonTags = commonTags;
    this.tagName = tagName;
  }

  Timer getTimer(String topic, String tagValue) {
    return timers.computeIfAbsent(
        new Key(topic, tagValue),
        key -> registry.timer(name, commonTags.and("topic", key.topic(), tagName, key.tagValue())));
  }

  long getMonotonicNanos() {
    return registry.config().clock().monotonicTime();
  }

  void recordSince(long startNanos, String topic, String tagValue) {
    getTimer(topic, tagValue).record(getMonotonicNanos() - startNanos, TimeUnit.NANOSECONDS);
  }
}
