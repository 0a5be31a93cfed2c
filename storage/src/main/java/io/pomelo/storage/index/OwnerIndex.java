package io.pomelo.storage.index;

import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.HashRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds which of the queues that share stored entries has one of them, by its key's hash. */
public final class OwnerIndex<T> {
  private final List<T> sortedOwners = new ArrayList<>();

  /** Those of {@link #sortedOwners}. Two of them are equal or disjoint. */
  private final List<HashRange> ranges = new ArrayList<>();

  /** Few, because only the queue that has received a message can have it without its key. */
  private final List<T> otherOwners = new ArrayList<>();

  /**
   * @param keyRanges returns the hashes of all entries of an owner, or null if it can have others
   */
  public OwnerIndex(List<T> owners, Function<T, @Nullable HashRange> keyRanges) {
    List<T> keyedOwners = new ArrayList<>();
    owners.forEach(
        owner -> (keyRanges.apply(owner) == null ? otherOwners : keyedOwners).add(owner));
    keyedOwners.sort(
        Comparator.comparingLong(owner -> Objects.requireNonNull(keyRanges.apply(owner)).start()));
    for (T owner : keyedOwners) {
      HashRange range = Objects.requireNonNull(keyRanges.apply(owner));
      if (ranges.isEmpty()
          || range.start() >= ranges.getLast().end()
          || range.equals(ranges.getLast())) {
        sortedOwners.add(owner);
        ranges.add(range);
      } else {
        otherOwners.add(owner);
      }
    }
  }

  /** Returns an owner that {@code hasEntry} accepts, among those that can have {@code keyHash}. */
  public @Nullable T findOwner(long keyHash, Predicate<T> hasEntry) {
    long routingHash = KeyHash.getRoutingHash(keyHash);
    int low = 0;
    int high = keyHash == KeyHash.NO_KEY ? 0 : ranges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).start() <= routingHash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    for (int index = low - 1; index >= 0 && ranges.get(index).contains(routingHash); index--) {
      if (hasEntry.test(sortedOwners.get(index))) {
        return sortedOwners.get(index);
      }
    }
    for (T owner : otherOwners) {
      if (hasEntry.test(owner)) {
        return owner;
      }
    }
    return null;
  }
}
