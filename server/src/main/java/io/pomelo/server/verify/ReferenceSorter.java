package io.pomelo.server.verify;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Sorts references by log position in bounded memory. It distributes them to one temporary file for
 * each window of the log, and sorts one window at a time.
 */
final class ReferenceSorter {
  /** A window has at most 1.4 million records, whose references take 45 MB. */
  private static final long WINDOW_BYTES = 64 << 20;

  private static final int MAX_BUFFERED_REFERENCES = 1 << 19;

  private final Scratch scratch;
  private final Set<Long> windows = new TreeSet<>();
  private final Map<Long, ByteBuf> buffersByWindow = new HashMap<>();
  private long referenceCount;

  ReferenceSorter(Scratch scratch) {
    this.scratch = scratch;
  }

  long getReferenceCount() {
    return referenceCount;
  }

  void addReference(Reference reference) {
    reference.encode(
        buffersByWindow.computeIfAbsent(
            Math.floorDiv(reference.position(), WINDOW_BYTES), _ -> Unpooled.buffer()));
    if (++referenceCount % MAX_BUFFERED_REFERENCES == 0) {
      flushBuffers();
    }
  }

  /** Ends the additions, and visits the references in position order. */
  void visitReferences(Consumer<Reference> visitor) throws IOException {
    flushBuffers();
    for (long window : windows) {
      ByteBuffer references = scratch.readFile(Long.toString(window));
      // Each key is a position within the window, followed by the offset of its reference.
      long[] keys = new long[references.remaining() / Reference.ENCODED_BYTES];
      for (int i = 0; i < keys.length; i++) {
        int offset = references.position();
        keys[i] =
            (Math.floorMod(Reference.decode(references).position(), WINDOW_BYTES) << Integer.SIZE)
                | offset;
      }
      Arrays.sort(keys);
      for (long key : keys) {
        visitor.accept(Reference.decode(references.position((int) key)));
      }
    }
  }

  private void flushBuffers() {
    try {
      for (Map.Entry<Long, ByteBuf> buffer : buffersByWindow.entrySet()) {
        scratch.appendBytes(buffer.getKey().toString(), buffer.getValue().nioBuffer());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    windows.addAll(buffersByWindow.keySet());
    buffersByWindow.clear();
  }
}
