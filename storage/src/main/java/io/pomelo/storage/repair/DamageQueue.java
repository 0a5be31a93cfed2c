package io.pomelo.storage.repair;

import java.util.LinkedHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The known damage of one store. New damage goes first and a failed attempt goes last, so damage
 * that no peer can repair does not starve the rest. Belongs to the replica thread.
 */
public final class DamageQueue {
  /** A damaged range, and the history of its attempts. */
  public static final class Item {
    private final Object key;
    private final Damage damage;
    private long retryTimeMs = Long.MIN_VALUE;

    private int conclusiveFailureCount;

    private Item(Object key, Damage damage) {
      this.key = key;
      this.damage = damage;
    }

    public Damage getDamage() {
      return damage;
    }

    /**
     * Returns the count of consecutive attempts which showed that no replica has an intact copy.
     */
    public int getConclusiveFailureCount() {
      return conclusiveFailureCount;
    }
  }

  private final LinkedHashMap<Object, Item> itemsByKey = new LinkedHashMap<>();

  /** Adds {@code damage}, unless damage with an equal {@code key} is pending. */
  public void addDamage(Object key, Damage damage) {
    Item existing = itemsByKey.get(key);
    if (existing == null || !existing.damage.isPending()) {
      itemsByKey.putFirst(key, new Item(key, damage));
    }
  }

  public boolean isEmpty() {
    return findFirstPending() == null;
  }

  public boolean hasDamage(Predicate<Damage> condition) {
    return !isEmpty()
        && itemsByKey.values().stream()
            .map(Item::getDamage)
            .filter(Damage::isPending)
            .anyMatch(condition);
  }

  /** Returns the item to attempt now, if there is one. It stays in the queue. */
  public @Nullable Item findDueItem(long nowMs) {
    Item first = findFirstPending();
    return first != null && first.retryTimeMs <= nowMs ? first : null;
  }

  /** Records a failed attempt. {@code retryTimeMs} is not below that of any earlier call. */
  public void postponeItem(Item item, long retryTimeMs, boolean isConclusive) {
    item.retryTimeMs = retryTimeMs;

    item.conclusiveFailureCount = isConclusive ? item.conclusiveFailureCount + 1 : 0;
    if (itemsByKey.remove(item.key, item)) {
      itemsByKey.putLast(item.key, item);
    }
  }

  private @Nullable Item findFirstPending() {
    for (; !itemsByKey.isEmpty(); itemsByKey.pollFirstEntry()) {
      Item first = itemsByKey.sequencedValues().getFirst();
      if (first.damage.isPending()) {
        return first;
      }
    }
    return null;
  }
}
