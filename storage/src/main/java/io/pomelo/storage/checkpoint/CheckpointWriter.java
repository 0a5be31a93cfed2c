package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Writes one checkpoint to the temporary file, a synced chunk at a time, so that a log sync never
 * queues behind more than one chunk. Methods block.
 */
final class CheckpointWriter {
  static final int CHUNK_SIZE = 1 << 20;

  private final CheckpointDirectory directory;
  private final List<CheckpointFile> files = new ArrayList<>();
  private final Deque<ByteBuf> unwrittenBuffers = new ArrayDeque<>();
  private long writtenBytes;

  /** Runs the section writers of {@code capture}, whose sections it borrows from then on. */
  CheckpointWriter(CheckpointDirectory directory, CheckpointCapture capture) throws IOException {
    this.directory = directory;
    List<CheckpointHeader.Section> sections = new ArrayList<>();
    capture
        .completeSections((file, length) -> files.add(directory.describeFile(file, length)))
        .forEach(
            (name, content) -> {
              sections.add(CheckpointHeader.Section.describe(name, content));
              unwrittenBuffers.add(content.slice());
            });
    unwrittenBuffers.addFirst(
        CheckpointHeader.FORMAT.encode(new CheckpointHeader(sections, files)));
  }

  /** Writes the next chunk, and returns whether it was the last. */
  boolean writeChunk() throws IOException {
    try (FileHandle handle =
        directory.fileSystem().open(directory.getTemporaryFile(), OpenMode.WRITE)) {
      // Removes what an interrupted publication has left.
      handle.truncate(writtenBytes);
      long chunkEnd = writtenBytes + CHUNK_SIZE;
      while (writtenBytes < chunkEnd && !unwrittenBuffers.isEmpty()) {
        ByteBuf buffer = unwrittenBuffers.getFirst();
        int length = (int) Math.min(buffer.readableBytes(), chunkEnd - writtenBytes);
        handle.writeFully(buffer.readSlice(length).nioBuffer(), writtenBytes);
        writtenBytes += length;
        if (!buffer.isReadable()) {
          unwrittenBuffers.removeFirst();
        }
      }
      handle.sync();
    }
    return unwrittenBuffers.isEmpty();
  }

  /** Publishes the complete file, and returns the files that it references followed by itself. */
  List<CheckpointFile> publishFile(long sequence) throws IOException {
    Path file = directory.getFile(sequence);
    directory.fileSystem().rename(directory.getTemporaryFile(), file);
    directory.sync();
    directory.deleteOthers(sequence);
    files.add(directory.describeFile(file, writtenBytes));
    return List.copyOf(files);
  }
}
