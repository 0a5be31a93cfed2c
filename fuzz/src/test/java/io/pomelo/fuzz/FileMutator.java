package io.pomelo.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Damages copies of a store's files as an input describes, and checks how the store reads them.
 *
 * <p>An input is {@code u8 flag} and edits of the form {@code u8 unit | u16 offset | u8 length |
 * bytes}. A length of 0 truncates the file. If the flag is odd, the checksums of the edited units
 * are recomputed, so that the parser behind them is reached.
 */
public final class FileMutator {
  public static final Path DIRECTORY = Path.of("/data");

  /** Opens a store, and returns what it holds. */
  @FunctionalInterface
  public interface StoreReader<T> {
    T readContent(MemoryFileSystem fileSystem) throws IOException;
  }

  private record Unit(Path file, int offset, int size, ChecksumLayout layout) {}

  private final Map<Path, ByteBuf> files = new TreeMap<>();
  private final List<Unit> units = new ArrayList<>();

  public FileMutator(MemoryFileSystem original) throws IOException {
    for (Path file : original.listFilesRecursively(DIRECTORY)) {
      try (FileHandle handle = original.open(file, OpenMode.READ)) {
        ByteBuf content = Unpooled.wrappedBuffer(new byte[(int) handle.getSize()]);
        handle.readFully(content.nioBuffer(), 0);
        files.put(file, content);
        findUnits(file, content);
      }
    }
  }

  /**
   * Checks that {@code reader} throws nothing but an IOException, and closes its files. Unless the
   * checksums were recomputed, what it returns must pass {@code contentCheck}.
   */
  public <T> void checkReader(byte[] input, StoreReader<T> reader, Consumer<T> contentCheck)
      throws IOException {
    ByteBuf edits = Unpooled.wrappedBuffer(input);
    boolean repairsChecksums = edits.isReadable() && edits.readByte() % 2 != 0;
    boolean hasEdits = edits.isReadable(Integer.BYTES);
    MemoryFileSystem fileSystem = writeFiles(applyEdits(edits, repairsChecksums));
    try {
      T content = reader.readContent(fileSystem);
      if (!repairsChecksums) {
        contentCheck.accept(content);
      }
    } catch (IOException e) {
      if (!hasEdits) {
        throw e;
      }
      assertThat(e).hasMessageFindingMatch(DIRECTORY + "|position");
    }
    assertThat(fileSystem.getOpenHandleCount()).as("open files").isZero();
  }

  /** Returns an input without edits, and one of each kind. */
  public static List<byte[]> listInputs() {
    return List.of(
        new byte[] {0},
        new byte[] {0, 0, 0, 20, 1, 7},
        new byte[] {1, 1, 0, 20, 1, 7},
        new byte[] {0, 2, 0, 20, 0});
  }

  private void findUnits(Path file, ByteBuf content) {
    for (int offset = 0; offset < content.writerIndex(); offset++) {
      for (ChecksumLayout layout : ChecksumLayout.values()) {
        if (layout.hasValidChecksum(content, offset)) {
          units.add(new Unit(file, offset, layout.getSize(content, offset), layout));
        }
      }
    }
  }

  private Map<Path, ByteBuf> applyEdits(ByteBuf edits, boolean repairsChecksums) {
    Map<Path, ByteBuf> copies = new TreeMap<>(files);
    copies.replaceAll((_, content) -> content.copy());
    while (edits.isReadable(Integer.BYTES)) {
      Unit unit = units.get(edits.readUnsignedByte() % units.size());
      ByteBuf content = copies.get(unit.file());
      int offset = unit.offset() + edits.readUnsignedShort() % unit.size();
      int length = edits.readUnsignedByte() % 16;
      if (length == 0) {
        content.writerIndex(offset);
      }
      content.setBytes(
          offset,
          edits,
          Math.min(length, Math.min(edits.readableBytes(), content.capacity() - offset)));
      if (repairsChecksums) {
        unit.layout().repairChecksum(content, unit.offset());
      }
    }
    return copies;
  }

  private static MemoryFileSystem writeFiles(Map<Path, ByteBuf> contents) throws IOException {
    MemoryFileSystem fileSystem = new MemoryFileSystem();
    for (Map.Entry<Path, ByteBuf> file : contents.entrySet()) {
      fileSystem.createDirectories(file.getKey().getParent());
      try (FileHandle handle = fileSystem.open(file.getKey(), OpenMode.WRITE)) {
        handle.writeFully(file.getValue().nioBuffer(), 0);
      }
    }
    return fileSystem;
  }
}
