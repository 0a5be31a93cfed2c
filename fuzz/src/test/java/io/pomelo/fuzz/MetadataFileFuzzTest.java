package io.pomelo.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointStore;
import io.pomelo.storage.directory.DataDirectory;
import io.pomelo.storage.directory.NodeAssignment;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.log.VoteState;
import io.pomelo.storage.log.VoteStore;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes the directory's identity, the vote and the checkpoint files. */
class MetadataFileFuzzTest {
  private static final NodeAssignment ASSIGNMENT = new NodeAssignment(new UUID(1, 2), 3);
  private static final long TERM = 7;
  private static final String SECTION = "state";
  private static FileMutator mutator;

  private record Metadata(NodeAssignment assignment, long term, ByteBuf section) {}

  @BeforeAll
  static void writeFiles() throws IOException {
    MemoryFileSystem fileSystem = new MemoryFileSystem();
    ManualExecutors executors = new ManualExecutors();
    try (DataDirectory directory =
            DataDirectory.open(FileMutator.DIRECTORY, fileSystem, new SplittableRandom(1));
        CheckpointStore checkpoints =
            CheckpointStore.open(FileMutator.DIRECTORY, fileSystem, executors.getExecutors())) {
      directory.assignNode(ASSIGNMENT.clusterId(), ASSIGNMENT.nodeId());
      VoteStore.open(FileMutator.DIRECTORY, fileSystem, executors.getExecutors())
          .save(new VoteState(TERM, 1, new byte[4]), () -> {});
      for (int sequence : List.of(1, 2)) {
        checkpoints.publish(
            builder ->
                builder.addSection(
                    SECTION,
                    references -> {
                      references.addFile(FileMutator.DIRECTORY.resolve("identity"), 1);
                      return Unpooled.copyInt(sequence);
                    }));
        executors.runAll();
      }
    }
    mutator = new FileMutator(fileSystem);
  }

  /**
   * Input: edits and truncations of valid files, with or without recomputed checksums. Only an
   * {@code IOException} is thrown, and no file stays open. With the original checksums, no wrong
   * content is returned.
   */
  @MethodSource("io.pomelo.fuzz.FileMutator#listInputs")
  @FuzzTest
  void recoverMetadata(byte[] input) throws IOException {
    mutator.checkReader(
        input,
        MetadataFileFuzzTest::readMetadata,
        metadata -> {
          assertThat(metadata.assignment()).isEqualTo(ASSIGNMENT);
          assertThat(metadata.term()).isEqualTo(TERM);
          assertThat(metadata.section()).isIn(Unpooled.copyInt(2), Unpooled.copyInt(1), null);
        });
  }

  private static Metadata readMetadata(MemoryFileSystem fileSystem) throws IOException {
    StorageExecutors executors = new ManualExecutors().getExecutors();
    try (DataDirectory directory =
            DataDirectory.open(FileMutator.DIRECTORY, fileSystem, new SplittableRandom(2));
        CheckpointStore checkpoints =
            CheckpointStore.open(FileMutator.DIRECTORY, fileSystem, executors)) {
      return new Metadata(
          directory.getAssignment(),
          VoteStore.open(FileMutator.DIRECTORY, fileSystem, executors).getState().term(),
          checkpoints.takeRecovered().getSection(SECTION));
    }
  }
}
