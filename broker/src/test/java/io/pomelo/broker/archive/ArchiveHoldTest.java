package io.pomelo.broker.archive;

import static io.pomelo.broker.archive.ArchiveFixture.DISK_MESSAGES;
import static io.pomelo.broker.archive.ArchiveFixture.HOUR_MS;
import static io.pomelo.broker.archive.ArchiveFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.storage.archive.ArchiveHolds;
import io.pomelo.storage.object.ObjectStoreException;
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

  @Test
  void heldObjectsStayUntilTheHoldIsDeletedAlsoWhileItIsDamaged() throws ObjectStoreException {
    original.createTopic();
    original.sendMessages(2 * DISK_MESSAGES);
    original.advanceMs(1000);
    Set<String> heldKeys = Set.copyOf(original.getObjects(0).keySet());
    String key = ArchiveHolds.formatKey(0, "backup-1-1");
    ArchiveHolds.writeHold(
        original.store, key, List.of(original.getGroup().getBroker().getArchive().getManifest()));
    original.sendMessages(DISK_MESSAGES);

    deleteTopic(original);
    assertThat(original.getObjects(0).keySet()).isEqualTo(heldKeys);

    original.store.getObjects().put(key, new byte[20]);
    original.getGroup().restart();
    original.awaitDeletions();
    assertThat(original.getObjects(0).keySet()).isEqualTo(heldKeys);
    assertThat(original.listStoreIssues()).singleElement().asString().contains(key);

    original.store.getObjects().remove(key);
    awaitHourlyScan();
    assertThat(original.getObjects(0)).isEmpty();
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
