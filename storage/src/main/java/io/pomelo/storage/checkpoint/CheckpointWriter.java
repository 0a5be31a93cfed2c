package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes one checkpoint to the temporary file, a synced chunk at a time, so that a log sync never
 * queues behind more than one chunk. Methods block.
 */
final class CheckpointWriter {
  static final int CHUNK_SIZE = 256 << 10;

  private final CheckpointDirectory directory;
  private final List<CheckpointFile> files = new ArrayList<>();
  private final List<ByteBuf> buffers = new ArrayList<>();
  private long writtenBytes;

  /** From then on, the sections may have been released. */
  private boolean isWritten;

  private boolean isRenamed;

  /** Runs the section writers of {@code capture}, whose sections it borrows from then on. */
  CheckpointWriter(CheckpointDirectory directory, CheckpointCapture capture) throws IOException {
    this.directory = directory;
    List<CheckpointHeader.Section> sections = new ArrayList<>();
    Map<String, ByteBuf> contents =
        capture.completeSections((file, length) -> files.add(directory.describeFile(file, length)));
    contents.forEach(
        (name, content) -> {
          sections.add(CheckpointHeader.Section.describe(name, content));
          buffers.add(content.slice());
        });
    FileFormat format =
        new FileFormat(
            CheckpointHeader.FORMAT.magic(),
            Checkpoint.decodeFormatVersion(contents.get(Checkpoint.FORMAT_VERSION_SECTION)));
    buffers.addFirst(format.encode(new CheckpointHeader(sections, files)));
  }

  /** Writes the next chunk, and returns whether it was the last. A failed call may be repeated. */
  boolean writeChunk() throws IOException {
    if (isWritten) {
      return true;
    }
    long chunkEnd = writtenBytes + CHUNK_SIZE;
    long bufferStart = 0;
    try (FileHandle handle =
        directory.fileSystem().open(directory.getTemporaryFile(), OpenMode.WRITE)) {
      // Removes what an interrupted publication has left.
      handle.truncate(writtenBytes);
      for (ByteBuf buffer : buffers) {
        long start = Math.max(writtenBytes, bufferStart);
        long end = Math.min(chunkEnd, bufferStart + buffer.readableBytes());
        if (start < end) {
          handle.writeFully(
              buffer.nioBuffer((int) (start - bufferStart), (int) (end - start)), start);
        }
        bufferStart += buffer.readableBytes();
      }
      handle.sync();
    }
    writtenBytes = Math.min(chunkEnd, bufferStart);
    isWritten = writtenBytes == bufferStart;
    return isWritten;
  }

  /**
   * Publishes the complete file, and returns the files that it references followed by itself. A
   * failed call may be repeated.
   */
  List<CheckpointFile> publishFile(long sequence) throws IOException {
    Path file = directory.getFile(sequence);
    if (!isRenamed) {
      directory.fileSystem().rename(directory.getTemporaryFile(), file);
      isRenamed = true;
    }
    directory.sync();
    directory.deleteOthers(sequence);
    files.add(directory.describeFile(file, writtenBytes));
    return List.copyOf(files);
  }
}
