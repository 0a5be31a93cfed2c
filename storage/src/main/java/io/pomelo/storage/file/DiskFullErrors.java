package io.pomelo.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.nio.file.FileSystemException;
import java.util.List;

/**
 * Recognizes ENOSPC and EDQUOT. The JDK exposes an error number only as the text of strerror(3),
 * which depends on the process's locale, so the texts to compare with come from the same function.
 */
@SuppressWarnings("restricted")
final class DiskFullErrors {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = CLibrary.IS_LINUX ? 122 : 69;
  private static final List<String> REASONS = List.of(describeError(ENOSPC), describeError(EDQUOT));

  private DiskFullErrors() {}

  static boolean isDiskFull(IOException failure) {
    // The message of a FileSystemException includes paths, which can contain any text.
    String reason = failure instanceof FileSystemException e ? e.getReason() : failure.getMessage();
    return reason != null && REASONS.stream().anyMatch(reason::contains);
  }

  private static String describeError(int errorNumber) {
    MemorySegment text =
        (MemorySegment)
            CLibrary.callFunction(
                CLibrary.linkFunction("strerror", ADDRESS, JAVA_INT), errorNumber);
    long length =
        (long) CLibrary.callFunction(CLibrary.linkFunction("strlen", JAVA_LONG, ADDRESS), text);
    return new String(
        text.reinterpret(length).toArray(JAVA_BYTE),
        Charset.forName(System.getProperty("sun.jnu.encoding")));
  }
}
