package io.pomelo.bench.checker;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * The self-verifying body: {@code i32 CRC32C of the rest | i32 runId | i64 messageId | content}.
 */
public final class MessageBody {
  public static final int MIN_SIZE = 16;

  private static final int RUN_ID_OFFSET = 4;
  private static final int MESSAGE_ID_OFFSET = 8;

  // A ByteBuffer around the body would be allocated for each call.
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private MessageBody() {}

  /**
   * Generates the data that bodies of {@code kind} are copied from, so that no send waits for it.
   */
  public static void initializeKind(BodyKind kind) {
    createBody(0, 0, MIN_SIZE, kind);
  }

  static byte[] createBody(int runId, long messageId, int size, BodyKind kind) {
    byte[] body = new byte[size];
    SplittableRandom random = new SplittableRandom(((long) runId << 32) + messageId);
    if (kind == BodyKind.JSON) {
      OrderDocuments.writeOrder(body, MIN_SIZE, random);
    } else {
      // Filling backward lets the header overwrite the word that crosses into it.
      for (int index = size - Long.BYTES; index > MESSAGE_ID_OFFSET; index -= Long.BYTES) {
        LONG_VIEW.set(body, index, random.nextLong());
      }
    }
    INT_VIEW.set(body, RUN_ID_OFFSET, runId);
    LONG_VIEW.set(body, MESSAGE_ID_OFFSET, messageId);
    INT_VIEW.set(body, 0, computeChecksum(body));
    return body;
  }

  static boolean isIntact(byte[] body) {
    return body.length >= MIN_SIZE && (int) INT_VIEW.get(body, 0) == computeChecksum(body);
  }

  static int getRunId(byte[] body) {
    return (int) INT_VIEW.get(body, RUN_ID_OFFSET);
  }

  static long getMessageId(byte[] body) {
    return (long) LONG_VIEW.get(body, MESSAGE_ID_OFFSET);
  }

  private static int computeChecksum(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body, RUN_ID_OFFSET, body.length - RUN_ID_OFFSET);
    return (int) checksum.getValue();
  }
}
