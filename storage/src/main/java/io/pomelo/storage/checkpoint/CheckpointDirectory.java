package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.repair.ScrubResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The checkpoint files in a state directory, named by ascending sequence number. Methods block. */
public record CheckpointDirectory(FileSystem fileSystem, Path path) {
  private static final Pattern NAME_PATTERN = Pattern.compile("checkpoint-(\\d{20})");

  /** A verified checkpoint; {@code files} are those that it references, followed by its own. */
  public record Loaded(Checkpoint checkpoint, List<CheckpointFile> files) {}

  /** Returns the sequence number in the name of {@code file}, if that is a checkpoint. */
  public static OptionalLong parseSequence(Path file) {
    Matcher matcher = NAME_PATTERN.matcher(String.valueOf(file.getFileName()));
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  public Path getFile(long sequence) {
    return path.resolve(String.format(Locale.ROOT, "checkpoint-%020d", sequence));
  }

  Path getTemporaryFile() {
    return path.resolve("checkpoint.tmp");
  }

  CheckpointFile describeFile(Path file, long length) {
    if (!file.startsWith(path)) {
      throw new IllegalArgumentException(
          "referenced file " + file + " is outside the state directory " + path);
    }
    return new CheckpointFile(path.relativize(file).toString(), length);
  }

  /** Returns the sequence numbers of all checkpoints in ascending order. */
  List<Long> listSequences() throws IOException {
    return fileSystem.listNames(path).stream()
        .flatMap(name -> parseSequence(path.resolve(name)).stream().boxed())
        .toList();
  }

  /**
   * Returns the sequence numbers of the newest checkpoint's predecessor and of itself, as far as
   * they exist.
   */
  public List<Long> listRetainedSequences() throws IOException {
    List<Long> sequences = listSequences();
    return sequences.stream().filter(sequence -> sequence >= sequences.getLast() - 1).toList();
  }

  /**
   * Verifies one checkpoint, as a scrub step after which the pass continues at {@code nextCursor}.
   */
  ScrubResult verifyCheckpoint(long sequence, long nextCursor) {
    try {
      return new ScrubResult(
          nextCursor, loadCheckpoint(sequence).files().getLast().length(), List.of());
    } catch (IOException e) {
      return new ScrubResult(
          nextCursor, 0, List.of(CorruptionException.fromReadFailure(getFile(sequence), 0, e)));
    }
  }

  void sync() throws IOException {
    fileSystem.syncDirectory(path);
  }

  /** Deletes all checkpoints except {@code sequence} and its predecessor. */
  void deleteOthers(long sequence) throws IOException {
    for (long other : listSequences()) {
      if (other != sequence && other != sequence - 1) {
        fileSystem.delete(getFile(other));
      }
    }
  }

  /** Reads a checkpoint, and throws {@link CorruptionException} if any part of it is damaged. */
  public Loaded loadCheckpoint(long sequence) throws IOException {
    Path file = getFile(sequence);
    try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
      ByteBuf payload = CheckpointHeader.FORMAT.readPayload(handle, file, 0);
      long offset = (long) FileFormat.HEADER_SIZE + payload.readableBytes();
      CheckpointHeader header =
          FileFormat.decodePayload(payload, file, 0, CheckpointHeader::decode);
      Map<String, byte[]> sections = new HashMap<>();
      for (CheckpointHeader.Section section : header.sections()) {
        sections.put(section.name(), readSection(handle, file, offset, section));
        offset += section.length();
      }
      List<CheckpointFile> files = new ArrayList<>(header.referencedFiles());
      files.add(describeFile(file, offset));
      return new Loaded(new Checkpoint(sections), List.copyOf(files));
    }
  }

  private static byte[] readSection(
      FileHandle handle, Path file, long offset, CheckpointHeader.Section section)
      throws IOException {
    if (section.length() < 0 || offset + section.length() > handle.getSize()) {
      throw new CorruptionException(file, offset, "section '" + section.name() + "' is incomplete");
    }
    byte[] content = new byte[section.length()];
    // The JDK reads a heap buffer through a direct one of the same size, which it then caches.
    for (int start = 0; start < content.length; start += CheckpointWriter.CHUNK_SIZE) {
      FileFormat.readStoredBytes(
          handle,
          file,
          ByteBuffer.wrap(
              content, start, Math.min(CheckpointWriter.CHUNK_SIZE, content.length - start)),
          offset + start);
    }
    if (!section.equals(
        CheckpointHeader.Section.describe(section.name(), Unpooled.wrappedBuffer(content)))) {
      throw new CorruptionException(
          file, offset, "section '" + section.name() + "' does not match its checksum");
    }
    return content;
  }
}
