package io.pomelo.broker.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.move.OwnerResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.Set;
import java.util.TreeSet;

/** The replicated summary of this group's moves that requests by record id depend on. */
public final class ShardOwnership implements BrokerComponent {
  private static final String SECTION = "shard-ownership";

  /** The record id of the latest handover or activation, which a restored group does not repeat. */
  private long version;

  private long lastHandoverPosition;
  private final Set<Integer> importedGroupIds = new TreeSet<>();

  private final ImportedIds importedIds = new ImportedIds();

  /** Derived from the imports, which restore it. */
  private int undecidedImportCount;

  public ShardOwnership(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      version = section.readLong();
      lastHandoverPosition = section.readLong();
      importedGroupIds.addAll(Wire.readList(section, Wire::readVarInt));
      importedIds.restoreState(section);
    }
  }

  /** Returns a number that changes whenever the group gains or loses a shard. */
  public long getVersion() {
    return version;
  }

  /** Returns the same, or {@link OwnerResponse#UNDECIDED} while an import awaits its decision. */
  public long getDecidedVersion() {
    return undecidedImportCount > 0 ? OwnerResponse.UNDECIDED : version;
  }

  /** Returns whether a timer or transaction at {@code position} may be in another group now. */
  public boolean mayHaveMoved(long position) {
    return position >= 0 && position < lastHandoverPosition;
  }

  public long getLastHandoverPosition() {
    return lastHandoverPosition;
  }

  /** Returns whether this group has ever imported a timer. */
  public boolean hasImportedTimers() {
    return !importedGroupIds.isEmpty();
  }

  /** Returns the position at which this group has last had a transaction or held timer, or -1. */
  public long findPosition(BrokerContext context, GlobalRecordId id) {
    return importedIds.findPosition(
        id, id.groupId() == context.groupId() ? context.recordIds().toPosition(id.recordId()) : -1);
  }

  public ImportedIds getImportedIds() {
    return importedIds;
  }

  public void recordImportedTimer(int originGroupId) {
    importedGroupIds.add(originGroupId);
  }

  public void recordHandover(long position, long recordId) {
    lastHandoverPosition = position;
    version = recordId;
  }

  public void recordActivation(long recordId) {
    version = recordId;
  }

  public void setUndecidedImportCount(int undecidedImportCount) {
    this.undecidedImportCount = undecidedImportCount;
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    if (version != 0 || !importedGroupIds.isEmpty()) {
      ByteBuf section = Unpooled.buffer().writeLong(version).writeLong(lastHandoverPosition);
      Wire.writeList(section, importedGroupIds, Wire::writeVarInt);
      importedIds.encode(section);
      builder.addSection(SECTION, section);
    }
  }
}
