package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.FileFormat;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** The table of contents of a checkpoint file. The sections' bytes follow it, in this order. */
record CheckpointHeader(List<Section> sections, List<CheckpointFile> referencedFiles)
    implements Encodable {
  static final FileFormat FORMAT = new FileFormat("PCKP", FormatVersion.CURRENT);

  record Section(String name, int length, int checksum) implements Encodable {
    static Section describe(String name, ByteBuf content) {
      // A view of its own: the replica thread may be using another slice of the same buffer.
      CRC32C checksum = new CRC32C();
      Arrays.stream(content.nioBuffers()).forEach(checksum::update);
      return new Section(name, content.readableBytes(), (int) checksum.getValue());
    }

    static Section decode(ByteBuf source) {
      return new Section(Wire.readString(source), source.readInt(), source.readInt());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, name);
      target.writeInt(length).writeInt(checksum);
    }
  }

  static CheckpointHeader decode(ByteBuf source) {
    return new CheckpointHeader(
        Wire.readList(source, Section::decode), Wire.readList(source, CheckpointFile::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, sections);
    Wire.writeList(target, referencedFiles);
  }
}
