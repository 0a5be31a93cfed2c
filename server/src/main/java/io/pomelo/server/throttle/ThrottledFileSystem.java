package io.pomelo.server.throttle;

import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileIdentity;
import io.pomelo.storage.file.FileKind;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Passes each read, write and sync through a {@link DiskThrottle}, even if a cache serves it. */
record ThrottledFileSystem(FileSystem delegate, DiskThrottle throttle) implements FileSystem {
  @Override
  public FileHandle open(Path file, OpenMode mode) throws IOException {
    return new ThrottledHandle(delegate.open(file, mode), throttle);
  }

  @Override
  public boolean exists(Path path) throws IOException {
    return delegate.exists(path);
  }

  @Override
  public boolean isDirectory(Path path) throws IOException {
    return delegate.isDirectory(path);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    return delegate.listNames(directory);
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    delegate.createDirectories(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    delegate.rename(source, target);
  }

  @Override
  public void createLink(Path link, Path file) throws IOException {
    delegate.createLink(link, file);
  }

  @Override
  public int countLinks(Path file) throws IOException {
    return delegate.countLinks(file);
  }

  @Override
  public void delete(Path path) throws IOException {
    delegate.delete(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    throttle.awaitOperation(0);
    delegate.syncDirectory(directory);
  }

  @Override
  public long getUsableBytes(Path path) throws IOException {
    return delegate.getUsableBytes(path);
  }

  @Override
  public Map<FileKind, Long> countWrittenBytes() {
    return delegate.countWrittenBytes();
  }

  @Override
  public FileIdentity getFileIdentity(Path file) throws IOException {
    return delegate.getFileIdentity(file);
  }

  @Override
  public @Nullable Closeable tryLock(Path file) throws IOException {
    return delegate.tryLock(file);
  }

  @Override
  public @Nullable Closeable tryLockShared(Path file) throws IOException {
    return delegate.tryLockShared(file);
  }

  private record ThrottledHandle(FileHandle delegate, DiskThrottle throttle) implements FileHandle {
    @Override
    public void readFully(ByteBuffer target, long offset) throws IOException {
      throttle.awaitOperation(target.remaining());
      delegate.readFully(target, offset);
    }

    @Override
    public void writeFully(ByteBuffer source, long offset) throws IOException {
      throttle.awaitOperation(source.remaining());
      delegate.writeFully(source, offset);
    }

    @Override
    public boolean tryAllocate(long offset, long length) throws IOException {
      throttle.awaitOperation(0);
      return delegate.tryAllocate(offset, length);
    }

    @Override
    public void sync() throws IOException {
      throttle.awaitOperation(0);
      delegate.sync();
    }

    @Override
    public long getSize() throws IOException {
      return delegate.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      delegate.truncate(size);
    }

    @Override
    public void close() throws IOException {
      delegate.close();
    }
  }
}
