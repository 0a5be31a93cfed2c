package io.pomelo.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.Checksums;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.server.ReplicaLimits;
import io.pomelo.server.verify.StorageVerifier;
import io.pomelo.server.verify.VerificationReport;
import io.pomelo.simulation.cluster.ClusterSettings;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.workload.WorkloadSettings;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileDamage;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileTreeCopy;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.MemoryFileSystem.Operation;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.LogOptions;
import io.pomelo.storage.repair.Findings.Finding;
import io.pomelo.storage.repair.Findings.Invariant;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Verifies copies of the disk of a node that was killed under load. */
class StorageVerifierTest {
  private static final String INDEX_FILE = "broker/state-0/index/0-0.queue";

  // The first two entries of a block, and their fields.
  private static final int FIRST_ENTRY = 32;
  private static final int SECOND_ENTRY = 72;
  private static final int EXTENSION_FIELD = 32;
  private static final int POSITION_FIELD = 8;
  private static final int REFERENCE_BYTES = 24;

  private static Simulation simulation;
  private static FileTreeCopy files;
  private static FileTreeCopy earlyLog;

  private final MemoryFileSystem fileSystem = new MemoryFileSystem();
  private final MemoryFileSystem scratch = new MemoryFileSystem();

  @BeforeAll
  static void runCluster() throws IOException {
    LogOptions log = new LogOptions(256 << 10, 64 << 10, 2, true);
    ReplicaLimits limits =
        new ReplicaLimits(
            new BrokerOptions(1 << 20, 1 << 30),
            new ReplicaOptions(log, 512 << 10, 1 << 20, 0)
                .withScrub(new ScrubOptions(8 << 20, 1000)),
            new ReplicaOptions(log, Blocks.SIZE, 1 << 20, 0));
    Kernel kernel = new Kernel(1, null);
    simulation =
        new Simulation(
            kernel,
            new ClusterSettings(1, Kernel.MILLISECOND, Kernel.MILLISECOND, 1 << 20, limits),
            new WorkloadSettings(
                /* producerCount= */ 2,
                /* consumerGroupCount= */ 1,
                /* membersPerGroup= */ 1,
                /* unorderedMemberCount= */ 0,
                /* queuesPerGroup= */ 1,
                /* keyCount= */ 100,
                20 * Kernel.MILLISECOND,
                /* burstShare= */ 0.1,
                /* maxBodyBytes= */ 200,
                /* transactionShare= */ 0.3,
                /* timerShare= */ 0.3,
                /* distantTimerShare= */ 1,
                /* handlerFailureShare= */ 0,
                Duration.ofDays(1)));
    simulation.startCluster();
    MemoryFileSystem disk =
        simulation.getCluster().getMachines().getFirst().getDisk().getFileSystem();
    earlyLog = new FileTreeCopy(disk, Disk.DATA_DIRECTORY.resolve("broker/log"));
    kernel.runFor(10 * Kernel.SECOND);
    files = new FileTreeCopy(disk, Disk.DATA_DIRECTORY);
  }

  @BeforeEach
  void copyDisk() throws IOException {
    files.restoreFiles(fileSystem, /* isInPlace= */ false);
  }

  static Stream<Arguments> listFilesAndDamage() {
    return Stream.of(
            "plan",
            "identity\\..",
            "broker/vote\\..",
            "broker/log/manifest\\..",
            "broker/log/0+\\.log",
            INDEX_FILE,
            ".*/index/.*\\.journal",
            ".*/schedule/0-0.queue",
            ".*/schedule/.*\\.journal",
            "broker/.*/checkpoint-\\d+",
            "controller/log/0+\\.log",
            "controller/.*/checkpoint-\\d+")
        .flatMap(
            pattern ->
                Stream.of(FileDamage.values())
                    // A complete log needs no checkpoint.
                    .filter(
                        damage -> damage != FileDamage.DELETED || !pattern.contains("checkpoint"))
                    .map(damage -> Arguments.of(pattern, damage)));
  }

  @Test
  void acceptsAKilledNodeAndOnlyReadsIt() throws IOException {
    List<Path> paths = fileSystem.listFilesRecursively(Disk.DATA_DIRECTORY);
    fileSystem.setFaultInjector(
        (operation, _) -> assertThat(operation).isIn(Operation.OPEN, Operation.READ));

    VerificationReport report = verifyDirectory();

    assertThat(report.findings()).isEmpty();
    assertThat(report.replicas())
        .extracting(VerificationReport.ReplicaReport::replica)
        .containsExactly("broker", "controller");
    assertThat(report.replicas().getFirst().referenceCount()).isGreaterThan(1000);
    assertThat(report.replicas().getFirst().replayedBytes()).isGreaterThan(1 << 20);
    assertThat(fileSystem.listFilesRecursively(Disk.DATA_DIRECTORY)).isEqualTo(paths);
    assertThat(fileSystem.getOpenHandleCount()).isZero();
    assertThat(scratch.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listFilesAndDamage")
  void reportsEachKindOfDamageToEachKindOfFile(String pathPattern, FileDamage damage)
      throws IOException {
    List<Path> damagedFiles = listFiles(pathPattern);
    for (Path file : damagedFiles) {
      damage.damageFile(fileSystem, file, 12);
    }

    assertThat(verifyDirectory().findings())
        .isNotEmpty()
        .allMatch(
            finding ->
                finding.invariant() == Invariant.I4
                    && damagedFiles.contains(Path.of(finding.file())));
  }

  @Test
  void runningNodeRepairsItsIdentityAndPlan() throws IOException {
    MemoryFileSystem disk =
        simulation.getCluster().getMachines().getFirst().getDisk().getFileSystem();
    for (Path file : listFiles("plan|identity\\..")) {
      disk.flipBit(file, 12);
    }

    simulation.getKernel().runFor(2 * Kernel.SECOND);

    new FileTreeCopy(disk, Disk.DATA_DIRECTORY).restoreFiles(fileSystem, /* isInPlace= */ false);
    assertThat(verifyDirectory().findings()).isEmpty();
  }

  @Test
  void reportsTheOffsetOfEveryDamagedBlock() throws IOException {
    Path file = listFiles(INDEX_FILE).getFirst();
    fileSystem.flipBit(file, 100);
    fileSystem.flipBit(file, 2 * Blocks.SIZE + 100);

    assertThat(verifyDirectory().findings())
        .extracting(Finding::offset)
        .containsExactly(0L, 2L * Blocks.SIZE);
  }

  @Test
  void oneDamagedMarkerIsAWarningAndTwoAreAFinding() throws IOException {
    Path file = listFiles("broker/log/marker").getFirst();
    fileSystem.flipBit(file, 20);
    assertThat(verifyDirectory().isValid()).isTrue();
    assertThat(verifyDirectory().warnings()).singleElement().asString().contains(file.toString());

    fileSystem.flipBit(file, Blocks.SIZE + 20);
    assertFinding(Invariant.I4, "marker", "checksum");
  }

  @Test
  void findsAnIndexEntryBeyondTheLog() throws IOException {
    forgeBlock(INDEX_FILE, block -> block.putLong(FIRST_ENTRY + POSITION_FIELD, 1L << 40));

    assertFinding(Invariant.I1, INDEX_FILE, "outside the durable log");
  }

  @Test
  void findsAnIndexEntryForAnotherQueue() throws IOException {
    ByteBuffer other = readBlock(listFiles(".*/index/1-0.queue").getFirst());
    forgeBlock(INDEX_FILE, block -> copyFirstReference(other, block, FIRST_ENTRY));

    assertFinding(Invariant.I1, INDEX_FILE, "another queue");
  }

  @Test
  void findsAnIndexEntryWithTheChecksumOfAnotherRecord() throws IOException {
    int checksumIndex = FIRST_ENTRY + EXTENSION_FIELD + Integer.BYTES;
    forgeBlock(INDEX_FILE, block -> block.putInt(checksumIndex, ~block.getInt(checksumIndex)));

    assertFinding(Invariant.I1, INDEX_FILE, "the checksum in its reference");
  }

  @Test
  void findsATimerThatPointsAtNoRecord() throws IOException {
    // Which buckets still have live timers depends on the run. A position before the queue's
    // creation would make the timer one of a deleted topic.
    for (Path file : listFiles(".*/schedule/.*\\.queue")) {
      forgeBlock(
          file,
          block ->
              block.putLong(
                  FIRST_ENTRY + POSITION_FIELD, block.getLong(FIRST_ENTRY + POSITION_FIELD) + 1));
    }

    assertFinding(Invariant.I1, "state-0", "a timer for queue");
  }

  @Test
  void findsAMessageThatIsIndexedTwiceAndTheOneThatItDisplaces() throws IOException {
    forgeBlock(INDEX_FILE, block -> copyFirstReference(block, block, SECOND_ENTRY));

    assertFinding(Invariant.I2, INDEX_FILE, "indexes the same message as offset 0 of queue 0");
    assertFinding(Invariant.I2, INDEX_FILE, "that the log publishes");
  }

  @Test
  void findsAVisibleMessageWhoseEntryAppearsExpired() throws IOException {
    forgeBlock(INDEX_FILE, block -> block.putLong(SECOND_ENTRY + REFERENCE_BYTES, 1));

    assertFinding(Invariant.I2, INDEX_FILE, "that the log publishes");
  }

  @Test
  void findsACheckpointBeyondTheLog() throws IOException {
    earlyLog.restoreFiles(fileSystem, /* isInPlace= */ false);

    assertFinding(Invariant.I3, "checkpoint-", "not in the durable log");
  }

  /** Copies all fields of the first entry of {@code source} except its attribute. */
  private static void copyFirstReference(ByteBuffer source, ByteBuffer target, int entryIndex) {
    target
        .put(entryIndex, source, FIRST_ENTRY, REFERENCE_BYTES)
        .putLong(entryIndex + EXTENSION_FIELD, source.getLong(FIRST_ENTRY + EXTENSION_FIELD));
  }

  private VerificationReport verifyDirectory() throws IOException {
    return StorageVerifier.verifyDirectory(
        fileSystem, Disk.DATA_DIRECTORY, scratch, Path.of("/scratch"));
  }

  private void assertFinding(Invariant invariant, String filePart, String problemPart)
      throws IOException {
    assertThat(verifyDirectory().findings())
        .anyMatch(
            finding ->
                finding.invariant() == invariant
                    && finding.file().contains(filePart)
                    && finding.problem().contains(problemPart));
  }

  private List<Path> listFiles(String pathPattern) {
    return fileSystem.listFilesRecursively(Disk.DATA_DIRECTORY).stream()
        .filter(file -> Disk.DATA_DIRECTORY.relativize(file).toString().matches(pathPattern))
        .toList();
  }

  private ByteBuffer readBlock(Path file) throws IOException {
    ByteBuffer block = ByteBuffer.allocate(Blocks.SIZE);
    try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
      handle.readFully(block, 0);
    }
    return block.flip();
  }

  /**
   * Changes a file's first block and gives it a valid checksum, as a defect in the broker would.
   */
  private void forgeBlock(String pathPattern, Consumer<ByteBuffer> change) throws IOException {
    forgeBlock(listFiles(pathPattern).getFirst(), change);
  }

  private void forgeBlock(Path file, Consumer<ByteBuffer> change) throws IOException {
    ByteBuffer block = readBlock(file);
    change.accept(block);
    block.putInt(
        0,
        Checksums.computeCrc32c(
            Unpooled.wrappedBuffer(block), Integer.BYTES, Blocks.SIZE - Integer.BYTES));
    try (FileHandle handle = fileSystem.open(file, OpenMode.WRITE)) {
      handle.writeFully(block, 0);
    }
  }
}
