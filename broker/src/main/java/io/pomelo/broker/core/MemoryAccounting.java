package io.pomelo.broker.core;

import io.pomelo.protocol.memory.MemoryUse;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * The accounted bytes of each kind of replicated state, and their limits. Both are functions of the
 * replicated state, so apply may depend on them. A structure's bytes are a fixed estimate of its
 * heap, with a checkpoint's copy, and changing an estimate needs a new format version.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals never leave memory.
public final class MemoryAccounting {
  private final int groupId;
  private final long[] usedBytes = new long[MemoryUse.values().length];
  private final Map<MemoryUse, LongSupplier> recounts = new EnumMap<>(MemoryUse.class);
  private long budgetBytes = MemoryUse.UNKNOWN_BUDGET;

  public MemoryAccounting(int groupId) {
    this.groupId = groupId;
  }

  /** Returns the smallest budget in the group, or {@link MemoryUse#UNKNOWN_BUDGET}. */
  public long getBudgetBytes() {
    return budgetBytes;
  }

  public boolean hasBudget() {
    return budgetBytes != MemoryUse.UNKNOWN_BUDGET;
  }

  public long getUsedBytes(MemoryUse use) {
    return usedBytes[use.ordinal()];
  }

  public long getLimitBytes(MemoryUse use) {
    return use.getLimitBytes(budgetBytes);
  }

  /** Returns 0 also above the limit, as after a budget was lowered. */
  public long getFreeBytes(MemoryUse use) {
    return Math.max(0, getLimitBytes(use) - getUsedBytes(use));
  }

  /** Records a change that has taken effect; {@code byteCount} is negative for a release. */
  public void addBytes(MemoryUse use, long byteCount) {
    usedBytes[use.ordinal()] += byteCount;
  }

  /** Throws LIMIT_EXCEEDED if growth by {@code byteCount} would exceed the limit. */
  public void checkGrowth(MemoryUse use, long byteCount) {
    if (byteCount > 0) {
      use.checkLimit(groupId, getUsedBytes(use) + byteCount, budgetBytes);
    }
  }

  /** Registers a function that computes the bytes of {@code use} by visiting its structures. */
  public void registerRecount(MemoryUse use, LongSupplier recount) {
    recounts.put(use, recount);
  }

  /** Describes each use whose accounted bytes differ from its structures. It visits them all. */
  public List<String> listDiscrepancies() {
    List<String> discrepancies = new ArrayList<>();
    for (MemoryUse use : MemoryUse.values()) {
      long recountedBytes = Objects.requireNonNull(recounts.get(use)).getAsLong();
      if (recountedBytes != getUsedBytes(use)) {
        discrepancies.add(
            "%s has %d accounted bytes, but its structures have %d"
                .formatted(use, getUsedBytes(use), recountedBytes));
      }
    }
    return discrepancies;
  }

  /** Only the apply of a budget may call this. */
  public void setBudgetBytes(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }
}
