package io.pomelo.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.file.CrashInjector;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class CheckpointStoreTest {
  private static final Path DIRECTORY = Path.of("/data/state");
  private static final Path SECOND_FILE = DIRECTORY.resolve("checkpoint-00000000000000000002");
  private static final Path THIRD_FILE = DIRECTORY.resolve("checkpoint-00000000000000000003");

  private final MemoryFileSystem fileSystem = new MemoryFileSystem();
  private final ManualExecutors executors = new ManualExecutors();
  private int publishedVersion;

  @Test
  void recoversSectionsThatSpanSeveralChunks() throws IOException {
    byte[] content = new byte[5 * CheckpointWriter.CHUNK_SIZE / 2];
    new SplittableRandom(1).nextBytes(content);
    ByteBuf large = Unpooled.wrappedBuffer(content);
    CheckpointStore store = openStore();
    store.publish(
        builder -> {
          builder.addSection(
              "index",
              references -> {
                references.addFile(DIRECTORY.resolve("index/7"), 4_096);
                return Unpooled.copyInt(7);
              });
          builder.addSection("large", large);
          builder.addSection("empty", Unpooled.buffer());
        });
    executors.background.runNext(); // The section writers.
    executors.background.runNext();
    assertThat(fileSystem.getUsedBytes()).isEqualTo(CheckpointWriter.CHUNK_SIZE);
    executors.runAll();
    fileSystem.simulatePowerLoss();

    CheckpointStore reopened = openStore();

    Checkpoint checkpoint = reopened.takeRecovered();
    assertThat(checkpoint.getSection("large")).isEqualTo(Unpooled.wrappedBuffer(content));
    assertThat(checkpoint.getSection("index")).isEqualTo(Unpooled.copyInt(7));
    assertThat(checkpoint.getSection("empty").readableBytes()).isZero();
    assertThat(checkpoint.getSection("absent")).isNull();
    assertThat(large.refCnt()).isZero();
    assertThat(reopened.getNewestFiles())
        .isEqualTo(store.getNewestFiles())
        .containsExactly(
            new CheckpointFile("index/7", 4_096),
            new CheckpointFile("checkpoint-00000000000000000001", fileSystem.getUsedBytes()));
  }

  @Test
  void waitsForEveryDelay() throws IOException {
    CheckpointStore store = openStore();
    List<Runnable> delays = new ArrayList<>();
    store.publish(
        builder -> {
          delays.add(builder.delayPublication());
          delays.add(builder.delayPublication());
        });

    delays.getFirst().run();
    executors.runAll();
    assertThat(store.isPublishing()).isTrue();
    assertThat(fileSystem.listNames(DIRECTORY)).isEmpty();

    delays.getLast().run();
    executors.runAll();
    assertThat(store.isPublishing()).isFalse();
  }

  @Test
  void keepsTheLastPublishedCheckpointThroughACrashAtEveryIoCall() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    for (int crash = 0; crash < 4_000; crash++) {
      new CrashInjector(random.nextInt(40))
          .runUntilCrash(
              fileSystem,
              () -> {
                CheckpointStore store = openStore();
                int recoveredVersion = readVersion(store);
                assertThat(recoveredVersion).isBetween(publishedVersion, publishedVersion + 1);
                publishedVersion = recoveredVersion;
                publishVersions(store, 2);
              });
      executors.discardAll();
      if (random.nextBoolean()) {
        fileSystem.simulatePowerLoss(random);
      } else {
        fileSystem.simulateProcessKill();
      }
    }
    assertThat(publishedVersion).isGreaterThan(1_000);
  }

  @Test
  void fallsBackAndDurablyDeletesTheNewestWhicheverByteIsDamaged() throws IOException {
    CheckpointStore store = openStore();
    publishVersions(store, 3);
    assertThat(fileSystem.listFilesRecursively(DIRECTORY)).containsExactly(SECOND_FILE, THIRD_FILE);

    for (long offset = 0; offset < store.getNewestFiles().getLast().length(); offset++) {
      fileSystem.flipBit(THIRD_FILE, offset);
      store = openStore();
      fileSystem.simulatePowerLoss();
      publishedVersion = readVersion(store);

      assertThat(publishedVersion).isEqualTo(2);
      assertThat(fileSystem.exists(THIRD_FILE)).isFalse();
      publishVersions(store, 1);
    }
  }

  @Test
  void recoversNoStateIfBothCheckpointsAreDamaged() throws IOException {
    publishVersions(openStore(), 3);
    fileSystem.flipBit(SECOND_FILE, 20);
    try (FileHandle handle = fileSystem.open(THIRD_FILE, OpenMode.WRITE)) {
      handle.truncate(handle.getSize() - 1);
    }

    CheckpointStore store = openStore();

    assertThat(store.takeRecovered()).isSameAs(Checkpoint.EMPTY);
    assertThat(store.getNewestFiles()).isEmpty();
  }

  @Test
  void abandonsAPublicationWhenClosed() throws IOException {
    CheckpointStore store = openStore();
    ByteBuf content = Unpooled.copyInt(1);
    store.publish(builder -> builder.addSection("version", content));

    store.close();
    executors.runAll();

    assertThat(fileSystem.listNames(DIRECTORY)).isEmpty();
    assertThat(content.refCnt()).isZero();
  }

  private CheckpointStore openStore() throws IOException {
    return CheckpointStore.open(DIRECTORY, fileSystem, executors.getExecutors());
  }

  private void publishVersions(CheckpointStore store, int count) {
    for (int i = 0; i < count; i++) {
      store.publish(
          builder -> {
            builder.addSection("version", Unpooled.copyInt(publishedVersion + 1));
            builder.onPublished(() -> publishedVersion++);
          });
      executors.runAll();
    }
  }

  private static int readVersion(CheckpointStore store) {
    ByteBuf section = store.takeRecovered().getSection("version");
    return section == null ? 0 : section.readInt();
  }
}
