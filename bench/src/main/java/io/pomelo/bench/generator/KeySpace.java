package io.pomelo.bench.generator;

import io.pomelo.bench.checker.KeyHistory;
import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.workload.Flow;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the topics and keys of one flow. Thread-safe. */
final class KeySpace {
  private static final String ORDER_KEY_PREFIX = "order-";

  /**
   * The histories are indexed by key number and then by topic, and created on first use. Those of
   * one key share its name.
   */
  private record SharedKeys(
      AtomicReferenceArray<@Nullable String> names,
      String prefix,
      ZipfSampler sampler,
      AtomicReferenceArray<@Nullable KeyHistory> histories) {}

  private final RunTopics topics;
  private final int topicCount;
  private final PromiseChecker checker;
  private final @Nullable SharedKeys sharedKeys;

  KeySpace(Flow flow, int flowIndex, RunTopics topics, PromiseChecker checker) {
    this.topics = topics;
    this.topicCount = topics.getNames().size();
    this.checker = checker;
    Flow.SkuKeys skuKeys = flow.skuKeys();
    this.sharedKeys =
        skuKeys == null
            ? null
            : new SharedKeys(
                new AtomicReferenceArray<>(skuKeys.count()),
                "sku-" + flowIndex + "-",
                new ZipfSampler(skuKeys.count(), skuKeys.skew()),
                new AtomicReferenceArray<>(skuKeys.count() * topicCount));
  }

  static boolean isOrderKey(String key) {
    return key.startsWith(ORDER_KEY_PREFIX);
  }

  /**
   * Returns a SKU's number, or for an order flow {@code executionId}, which is unique in the run.
   */
  long drawKeyNumber(long executionId, RandomGenerator random) {
    return sharedKeys == null ? executionId : sharedKeys.sampler().drawIndex(random);
  }

  /** Returns the key in a random topic of the set. For an order, call it once for each set. */
  KeyHistory drawKeyHistory(long keyNumber, int topicSetIndex, RandomGenerator random) {
    int topicIndex = topics.drawTopicIndex(topicSetIndex, random);
    if (sharedKeys == null) {
      return checker.createKey(topics.getName(topicIndex), ORDER_KEY_PREFIX + keyNumber);
    }
    int index = (int) keyNumber * topicCount + topicIndex;
    KeyHistory existing = sharedKeys.histories().get(index);
    if (existing != null) {
      return existing;
    }
    String name = sharedKeys.names().get((int) keyNumber);
    if (name == null) {
      name = sharedKeys.prefix() + keyNumber;
      sharedKeys.names().set((int) keyNumber, name);
    }
    KeyHistory created = checker.createKey(topics.getName(topicIndex), name);
    return Objects.requireNonNullElse(
        sharedKeys.histories().compareAndExchange(index, null, created), created);
  }
}
