package io.pomelo.storage.queue;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueueFileVerifierTest {
  @ParameterizedTest
  @CsvSource({"7-5.queue, 7, NARROW, 132", "5.journal, -1, NARROW, 132", "7-5.queue, 7, WIDE, 106"})
  void fileWithoutACatalogMustHaveItsOwnBlocksInOrder(
      String name, int queueId, EntryFormat format, int secondBlockOffset, @TempDir Path directory)
      throws IOException {
    EntryBatch entries = new EntryBatch(2 * format.getMaxBlockEntries());
    entries.reset(5);
    while (!entries.isFull()) {
      entries.addEntry(4096, 1, 0, 0, 0, 0);
    }
    ByteBuffer blocks = ByteBuffer.allocate(2 * Blocks.SIZE);
    EntryBlock.encodeBlocks(queueId, format, entries, blocks);
    Path file = Files.write(directory.resolve(name), blocks.array());
    QueueFileVerifier.verifyChecksums(new LocalFileSystem(), file);

    Files.write(file, blocks.put(Blocks.SIZE, blocks, 0, Blocks.SIZE).array());

    assertThatThrownBy(() -> QueueFileVerifier.verifyChecksums(new LocalFileSystem(), file))
        .hasMessageContaining("starts at queue offset 5, expected " + secondBlockOffset);
  }
}
