package io.pomelo.storage.file;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Keeps writes in memory, and shows them to reads on top of an unchanged file. */
record OverlayFileHandle(FileHandle base, List<Write> writes) implements FileHandle {
  record Write(long offset, ByteBuffer content) {
    long getEndOffset() {
      return offset + content.limit();
    }
  }

  @Override
  public void readFully(ByteBuffer target, long offset) throws IOException {
    int length = Math.clamp(getSize() - offset, 0, target.remaining());
    int baseLength = Math.clamp(base.getSize() - offset, 0, length);
    ByteBuffer range = target.slice(target.position(), length);
    if (baseLength > 0) {
      base.readFully(range.slice(0, baseLength), offset);
    }
    range.put(baseLength, new byte[length - baseLength]);
    for (Write write : writes) {
      long start = Math.max(offset, write.offset());
      long end = Math.min(offset + length, write.getEndOffset());
      if (start < end) {
        range.put(
            (int) (start - offset),
            write.content(),
            (int) (start - write.offset()),
            (int) (end - start));
      }
    }
    if (target.position(target.position() + length).hasRemaining()) {
      throw new EOFException("the file ends at offset " + getSize());
    }
  }

  @Override
  public void writeFully(ByteBuffer source, long offset) {
    writes.add(new Write(offset, ByteBuffer.allocate(source.remaining()).put(source).flip()));
  }

  @Override
  public void sync() {}

  @Override
  public long getSize() throws IOException {
    return writes.stream().mapToLong(Write::getEndOffset).reduce(base.getSize(), Math::max);
  }

  @Override
  public void truncate(long size) {}

  @Override
  public void close() throws IOException {
    base.close();
  }
}
