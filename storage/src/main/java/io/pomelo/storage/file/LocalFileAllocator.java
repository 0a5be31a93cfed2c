package io.pomelo.storage.file;

import static io.pomelo.storage.file.CLibrary.callFunction;
import static io.pomelo.storage.file.CLibrary.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Implements {@link FileHandle#tryAllocate} with Linux's fallocate, which the JDK does not expose.
 */
final class LocalFileAllocator {
  private static final int O_WRONLY_CLOEXEC = 0x80001;
  private static final MethodHandle OPEN = linkFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle FALLOCATE =
      linkFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);

  private LocalFileAllocator() {}

  static boolean tryAllocate(Path file, long offset, long length) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) callFunction(OPEN, arena.allocateFrom(file.toString()), O_WRONLY_CLOEXEC);
      if (descriptor < 0) {
        return false;
      }
      int result = (int) callFunction(FALLOCATE, descriptor, 0, offset, length);
      callFunction(CLOSE, descriptor);
      return result == 0;
    }
  }
}
