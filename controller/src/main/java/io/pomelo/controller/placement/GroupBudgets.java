package io.pomelo.controller.placement;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The replicated memory budget of each broker group that has reported one. */
public final class GroupBudgets {
  /** The body is a group id and its budget. No frame type for the controller has this code. */
  public static final int COMMAND_TYPE = 160;

  private static final String SECTION = "group-budgets";

  private final Map<Integer, Long> budgetsByGroupId = new TreeMap<>();

  /** Returns {@link MemoryUse#UNKNOWN_BUDGET} for a group that has reported none. */
  long getBudgetBytes(int groupId) {
    return budgetsByGroupId.getOrDefault(groupId, MemoryUse.UNKNOWN_BUDGET);
  }

  /** Throws LIMIT_EXCEEDED unless each of {@code groups} can hold that much metadata. */
  public void checkMetadataBytes(List<GroupMetadata> groups, long byteCount) {
    for (GroupMetadata group : groups) {
      MemoryUse.METADATA.checkLimit(group.groupId(), byteCount, getBudgetBytes(group.groupId()));
    }
  }

  public boolean isEmpty() {
    return budgetsByGroupId.isEmpty();
  }

  public boolean hasBudget(int groupId) {
    return budgetsByGroupId.containsKey(groupId);
  }

  /** On the leader, replicates the budget in {@code report} if it is news. */
  public void proposeBudget(GroupReport report, Proposer proposer) {
    long budgetBytes = report.memoryBudgetBytes();
    if (budgetBytes != MemoryUse.UNKNOWN_BUDGET
        && budgetBytes != getBudgetBytes(report.groupId())) {
      proposer.proposeCommand(
          COMMAND_TYPE, target -> target.writeInt(report.groupId()).writeLong(budgetBytes));
    }
  }

  /** Reads the body of a command, or one entry of the checkpoint section. */
  public void readBudget(ByteBuf source) {
    budgetsByGroupId.put(source.readInt(), source.readLong());
  }

  public void restoreCheckpoint(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    while (section != null && section.isReadable()) {
      readBudget(section);
    }
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!budgetsByGroupId.isEmpty()) {
      ByteBuf section = Unpooled.buffer();
      budgetsByGroupId.forEach((groupId, bytes) -> section.writeInt(groupId).writeLong(bytes));
      builder.addSection(SECTION, section);
    }
  }
}
