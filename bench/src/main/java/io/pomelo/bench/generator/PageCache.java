package io.pomelo.bench.generator;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** Drops clean pages from Linux's page cache. That needs only read access to the files. */
final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final MethodHandle OPEN = findFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = findFunction("close", JAVA_INT);
  private static final MethodHandle FADVISE =
      findFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private PageCache() {}

  /** Returns the total size of the files. Those that are deleted concurrently are skipped. */
  static long evictDirectory(Path directory) throws IOException {
    LongAdder byteCount = new LongAdder();
    Files.walkFileTree(
        directory.toRealPath(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (attributes.isRegularFile()) {
              evictFile(file);
              byteCount.add(attributes.size());
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure)
              throws IOException {
            if (failure instanceof NoSuchFileException) {
              return FileVisitResult.CONTINUE;
            }
            throw failure;
          }
        });
    return byteCount.sum();
  }

  private static void evictFile(Path file) throws IOException {
    int descriptor;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = callFunction(OPEN, arena.allocateFrom(file.toString()), O_RDONLY);
    }
    if (descriptor < 0) {
      if (Files.exists(file)) {
        throw new IOException("cannot open " + file + " for reading");
      }
      return;
    }
    // A length of 0 means the rest of the file.
    int errorNumber = callFunction(FADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
    callFunction(CLOSE, descriptor);
    if (errorNumber != 0) {
      throw new IOException("posix_fadvise of " + file + " failed with errno " + errorNumber);
    }
  }

  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static int callFunction(MethodHandle function, Object... arguments) throws IOException {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IOException(
          "a native call with the arguments " + Arrays.toString(arguments) + " failed", e);
    }
  }
}
