package io.pomelo.broker.archive;

import static io.pomelo.broker.archive.ArchiveFixture.DISK_MESSAGES;
import static io.pomelo.broker.archive.ArchiveFixture.HOUR_MS;
import static io.pomelo.broker.archive.ArchiveFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Objects that a backup or a restored copy needs after their owner has removed them. */
class ArchiveHoldTest {
  private final ArchiveFixture original = new ArchiveFixture();

  @AfterEach
  void closeFixture() {
    original.close();
  }

  /** The fixture is deterministic, so the second one is a copy, and the test shares the objects. */
  @Test
  void originalKeepsObjectsUntilItsRestoredCopyHasRemovedThem() {
    try (ArchiveFixture copy = new ArchiveFixture()) {
      for (ArchiveFixture fixture : List.of(original, copy)) {
        fixture.createTopic();
        fixture.sendMessages(2 * DISK_MESSAGES);
      }
      Set<String> inheritedKeys = Set.copyOf(copy.getObjects(0).keySet());
      assertThat(original.getObjects(0).keySet()).isEqualTo(inheritedKeys);
      copy.getGroup().log.setRestoreGeneration(1);
      copy.getGroup().restart();
      copy.getGroup().getBroker().getQueues().getConfirmation().proposeConfirmation();
      copy.advanceMs(100);
      copy.sendMessages(DISK_MESSAGES);

      copyObjects(copy, original);
      deleteTopic(original);
      copyObjects(original, copy);
      copy.getGroup().restart();
      copy.assertReadableFrom(0);

      deleteTopic(copy);
      copyObjects(copy, original);
      awaitHourlyScan();
      assertThat(original.store.getObjects().keySet()).containsExactly("pomelo-store");
    }
  }

  private void awaitHourlyScan() {
    original.cluster.jumpMs(HOUR_MS);
    original.awaitDeletions();
  }

  private static void deleteTopic(ArchiveFixture fixture) {
    fixture.cluster.publishMetadata(fixture.cluster.getMetadata().deleteTopic(TOPIC));
    fixture.advanceMs(120_000);
  }

  private static void copyObjects(ArchiveFixture source, ArchiveFixture target) {
    target.store.getObjects().clear();
    target.store.getObjects().putAll(source.store.getObjects());
  }
}
