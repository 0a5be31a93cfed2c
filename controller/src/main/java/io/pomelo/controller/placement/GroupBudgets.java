package io.pomelo.controller.placement;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated memory budget of each broker group that has reported one, and from format version
 * 5 what its {@linkplain io.pomelo.protocol.memory.LayoutUsage layouts} take of it.
 */
public final class GroupBudgets {
  /**
   * The body is a group id, its budget and optionally its layout bytes. No frame type for the
   * controller has this code.
   */
  public static final int COMMAND_TYPE = 160;

  private static final String SECTION = "group-budgets";
  private static final String LAYOUT_SECTION = "group-layouts";

  /** Layout bytes are rounded up to this fraction of the limit, so that few reports are news. */
  private static final int LAYOUT_STEP_DIVISOR = 256;

  /** Splits and moves leave this fraction of the limit to new topics and subscriptions. */
  private static final int HEADROOM_DIVISOR = 8;

  private final Map<Integer, Long> budgetsByGroupId = new TreeMap<>();
  private final Map<Integer, Long> layoutBytesByGroupId = new TreeMap<>();

  /** Returns {@link MemoryUse#UNKNOWN_BUDGET} for a group that has reported none. */
  long getBudgetBytes(int groupId) {
    return budgetsByGroupId.getOrDefault(groupId, MemoryUse.UNKNOWN_BUDGET);
  }

  public long getLayoutBytes(int groupId) {
    return layoutBytesByGroupId.getOrDefault(groupId, 0L);
  }

  /**
   * Throws LIMIT_EXCEEDED unless each of {@code groups} can hold that much metadata, if {@code
   * countsLayouts} beside its layouts.
   */
  public void checkMetadataBytes(
      List<GroupMetadata> groups, long byteCount, boolean countsLayouts) {
    for (GroupMetadata group : groups) {
      int groupId = group.groupId();
      MemoryUse.METADATA.checkLimit(
          groupId,
          byteCount + (countsLayouts ? getLayoutBytes(groupId) : 0),
          getBudgetBytes(groupId));
    }
  }

  /** Throws LIMIT_EXCEEDED unless a split or move may leave a group with {@code byteCount}. */
  public void checkLayoutChange(int groupId, long byteCount) {
    long budgetBytes = getBudgetBytes(groupId);
    MemoryUse.METADATA.checkLimit(
        groupId,
        byteCount + MemoryUse.METADATA.getLimitBytes(budgetBytes) / HEADROOM_DIVISOR,
        budgetBytes);
  }

  public boolean isEmpty() {
    return budgetsByGroupId.isEmpty();
  }

  public boolean hasBudget(int groupId) {
    return budgetsByGroupId.containsKey(groupId);
  }

  /** On the leader, replicates the memory in {@code report} if it is news. */
  public void proposeBudget(GroupReport report, Proposer proposer, int formatVersion) {
    int groupId = report.groupId();
    long budgetBytes = report.memoryBudgetBytes();
    boolean hasLayouts = formatVersion >= FormatVersion.V5;
    long stepBytes =
        Math.max(1, MemoryUse.METADATA.getLimitBytes(budgetBytes) / LAYOUT_STEP_DIVISOR);
    long layoutBytes = hasLayouts ? Math.ceilDiv(report.layoutBytes(), stepBytes) * stepBytes : 0;
    if (budgetBytes != MemoryUse.UNKNOWN_BUDGET
        && (budgetBytes != getBudgetBytes(groupId) || layoutBytes != getLayoutBytes(groupId))) {
      proposer.proposeCommand(
          COMMAND_TYPE,
          target -> {
            target.writeInt(groupId).writeLong(budgetBytes);
            if (hasLayouts) {
              target.writeLong(layoutBytes);
            }
          });
    }
  }

  /** Applies the body of a command. */
  public void readBudget(ByteBuf source) {
    int groupId = source.readInt();
    budgetsByGroupId.put(groupId, source.readLong());
    if (source.isReadable()) {
      layoutBytesByGroupId.put(groupId, source.readLong());
    }
  }

  public void restoreCheckpoint(Checkpoint checkpoint) {
    readSection(checkpoint.getSection(SECTION), budgetsByGroupId);
    readSection(checkpoint.getSection(LAYOUT_SECTION), layoutBytesByGroupId);
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    addSection(builder, SECTION, budgetsByGroupId);
    addSection(builder, LAYOUT_SECTION, layoutBytesByGroupId);
  }

  private static void readSection(@Nullable ByteBuf section, Map<Integer, Long> bytesByGroupId) {
    while (section != null && section.isReadable()) {
      bytesByGroupId.put(section.readInt(), section.readLong());
    }
  }

  private static void addSection(
      CheckpointBuilder builder, String name, Map<Integer, Long> bytesByGroupId) {
    if (!bytesByGroupId.isEmpty()) {
      ByteBuf section = Unpooled.buffer();
      bytesByGroupId.forEach((groupId, bytes) -> section.writeInt(groupId).writeLong(bytes));
      builder.addSection(name, section);
    }
  }
}
