package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;

/** Records in memory. */
@FunctionalInterface
interface RecordSource {
  /** Appends the record at the log {@code position} to {@code target}, or returns false. */
  boolean copyRecord(long position, int size, ByteBuf target);
}
