package io.pomelo.raft.export;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.checkpoint.CheckpointFile;
import java.util.List;

/**
 * READ_CHECKPOINT. The response is up to {@link #MAX_BYTES} of the concatenated {@code files}, from
 * {@code offset}. Each request delays the deletion of the checkpoint's files.
 */
public record ReadCheckpointRequest(
    long stateId, long checkpointNumber, long offset, List<CheckpointFile> files)
    implements Encodable {
  public static final int MAX_BYTES = 1 << 20;

  public static ReadCheckpointRequest decode(ByteBuf source) {
    return new ReadCheckpointRequest(
        source.readLong(),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, CheckpointFile::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeLong(stateId).writeLong(checkpointNumber).writeLong(offset), files);
  }
}
