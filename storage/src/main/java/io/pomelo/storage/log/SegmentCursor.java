package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Reads log bytes across segments for one task, holding at most one file descriptor. */
final class SegmentCursor implements Closeable {
  private final SegmentFiles files;
  private @Nullable FileHandle handle;
  private long openSegment;

  SegmentCursor(SegmentFiles files) {
    this.files = files;
  }

  /**
   * Appends between {@code minLength} and {@code maxLength} bytes from {@code position} to {@code
   * target}.
   *
   * @throws CorruptionException if a missing, short or unreadable file leaves fewer than {@code
   *     minLength}
   */
  void readBytes(long position, int minLength, int maxLength, ByteBuf target) throws IOException {
    ByteBuffer view =
        target.ensureWritable(maxLength).nioBuffer(target.writerIndex(), maxLength).slice();
    try {
      while (view.position() < maxLength) {
        long nextPosition = position + view.position();
        view.limit(
            view.position() + files.getLengthInSegment(nextPosition, maxLength - view.position()));
        openSegment(files.getSegment(nextPosition))
            .readFully(view, files.getFileOffset(nextPosition));
      }
    } catch (IOException e) {
      // A bad sector is damage, but a lack of descriptors or permissions is not.
      if (handle == null && !(e instanceof NoSuchFileException)) {
        throw e;
      }
      if (view.position() < minLength) {
        throw files.describeReadFailure(position + view.position(), e);
      }
    }
    target.writerIndex(target.writerIndex() + view.position());
  }

  /**
   * Fills {@code target} from the page cache, or returns false. Failures are left for {@link
   * #readBytes}.
   */
  boolean tryReadCached(long position, ByteBuffer target) {
    try {
      return files.getLengthInSegment(position, target.remaining()) == target.remaining()
          && openSegment(files.getSegment(position))
              .tryReadCached(target, files.getFileOffset(position));
    } catch (IOException _) {
      return false;
    }
  }

  private FileHandle openSegment(long segment) throws IOException {
    if (handle == null || openSegment != segment) {
      close();
      handle = files.fileSystem().open(files.getFile(segment), OpenMode.BACKGROUND_READ);
      openSegment = segment;
    }
    return handle;
  }

  @Override
  public void close() throws IOException {
    if (handle != null) {
      handle.close();
      handle = null;
    }
  }
}
