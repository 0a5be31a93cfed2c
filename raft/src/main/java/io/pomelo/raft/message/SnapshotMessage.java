package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.checkpoint.CheckpointFile;
import java.util.List;

/**
 * Transfers a checkpoint and its files as one byte stream, which the receiver pulls. A checkpoint
 * holds only committed state, so these messages are valid in any term.
 */
public sealed interface SnapshotMessage extends PeerMessage {
  /**
   * Asks for a checkpoint that needs no log below {@code logStartPosition}.
   *
   * @param firstIndex if positive, the receiver has that many files of the manifest {@code
   *     snapshotId}, and asks for the rest
   */
  record ManifestRequest(long logStartPosition, long snapshotId, int firstIndex)
      implements SnapshotMessage {
    public ManifestRequest(long logStartPosition) {
      this(logStartPosition, 0, 0);
    }

    @Override
    public MessageType getType() {
      return MessageType.MANIFEST_REQUEST;
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(logStartPosition);
      if (firstIndex > 0) {
        target.writeLong(snapshotId).writeInt(firstIndex);
      }
    }

    static ManifestRequest decode(ByteBuf source) {
      long logStartPosition = source.readLong();
      return source.isReadable()
          ? new ManifestRequest(logStartPosition, source.readLong(), source.readInt())
          : new ManifestRequest(logStartPosition);
    }
  }

  /** Describes the checkpoint at {@code appliedPosition}; the stream is its files in this order. */
  record Manifest(long snapshotId, long appliedPosition, List<CheckpointFile> files)
      implements SnapshotMessage {
    @Override
    public MessageType getType() {
      return MessageType.MANIFEST;
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(snapshotId).writeLong(appliedPosition);
      Wire.writeList(target, files);
    }

    static Manifest decode(ByteBuf source) {
      return new Manifest(
          source.readLong(), source.readLong(), Wire.readList(source, CheckpointFile::decode));
    }
  }

  /**
   * The files from {@code firstIndex} on, of a manifest with {@code fileCount} files that does not
   * fit in one frame.
   */
  record ManifestPart(int firstIndex, int fileCount, Manifest content) implements SnapshotMessage {
    @Override
    public MessageType getType() {
      return MessageType.MANIFEST_PART;
    }

    @Override
    public void encode(ByteBuf target) {
      content.encode(target.writeInt(firstIndex).writeInt(fileCount));
    }

    static ManifestPart decode(ByteBuf source) {
      return new ManifestPart(source.readInt(), source.readInt(), Manifest.decode(source));
    }
  }

  /** Asks for the chunk at {@code offset} in the stream. */
  record ChunkRequest(long snapshotId, long offset) implements SnapshotMessage {
    @Override
    public MessageType getType() {
      return MessageType.CHUNK_REQUEST;
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(snapshotId).writeLong(offset);
    }

    static ChunkRequest decode(ByteBuf source) {
      return new ChunkRequest(source.readLong(), source.readLong());
    }
  }

  /** Answers a chunk request that no repetition can satisfy. From format version 5. */
  record Expired(long snapshotId) implements SnapshotMessage {
    @Override
    public MessageType getType() {
      return MessageType.SNAPSHOT_EXPIRED;
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(snapshotId);
    }
  }

  /** The stream's bytes at {@code offset}; {@code content} extends to the end of the message. */
  record Chunk(long snapshotId, long offset, ByteBuf content) implements SnapshotMessage {
    @Override
    public MessageType getType() {
      return MessageType.CHUNK;
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(snapshotId).writeLong(offset).writeBytes(content.duplicate());
    }

    static Chunk decode(ByteBuf source) {
      return new Chunk(
          source.readLong(), source.readLong(), source.readSlice(source.readableBytes()));
    }
  }
}
