package io.pomelo.broker.archive;

import static io.pomelo.broker.archive.ArchiveFixture.DISK_MESSAGES;
import static io.pomelo.broker.archive.ArchiveFixture.HOUR_MS;
import static io.pomelo.broker.archive.ArchiveFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.history.PinArchiveRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.storage.object.MemoryObjectStore;
import io.pomelo.storage.object.MemoryObjectStore.Fault;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The archive when its URL leads to another store, or the setting changes. */
class StoreIdentityTest {
  private final ArchiveFixture fixture = new ArchiveFixture();
  private final BrokerCluster cluster = fixture.cluster;
  private final MemoryObjectStore store = fixture.store;

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void substitutedStoreReceivesNothingAndIsReported() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    fixture.advanceMs(1000);

    store.setSubstituted(true);
    fixture.sendMessages(DISK_MESSAGES / 5);
    var issues = fixture.listStoreIssues();
    store.setSubstituted(false);
    fixture.advanceMs(3000);

    fixture.assertAllReadableAcrossRestarts();
    assertThat(issues).singleElement().asString().contains("is not the store that has");
    assertThat(store.getSubstituteObjects()).isEmpty();
  }

  @Test
  void readFromASubstitutedStoreIsAnOutageAndNoDamage() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    fixture.advanceMs(1000);

    store.setSubstituted(true);
    assertThat(fixture.fetchOnce(0).errorCode()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    store.setSubstituted(false);
    fixture.advanceMs(3000);

    assertThat(fixture.listStoreIssues()).isEmpty();
  }

  /** Each round substitutes the store at one later request than the one before. */
  @Test
  void substitutionDuringAnyRequestsLosesNothingAndLeavesNoOrphan() {
    fixture.createTopic(new TopicConfig(1000, TransactionOrder.PREPARE));
    fixture.sendMessages(DISK_MESSAGES);
    int acknowledgedCount = 0;
    for (int round = 0; round < 30; round++) {
      store.setFaults(() -> Fault.UNAVAILABLE);
      fixture.sendMessages(DISK_MESSAGES / 16);
      acknowledgedCount += DISK_MESSAGES / 32;
      fixture.resetProgress(acknowledgedCount);
      int[] remainingCount = {round};
      int requestCount = round % 2 == 0 ? 1 : 40;
      store.setFaults(
          () -> {
            remainingCount[0]--;
            store.setSubstituted(remainingCount[0] < 0 && remainingCount[0] >= -requestCount);
            return Fault.NONE;
          });
      fixture.advanceMs(25_000);
      store.setSubstituted(false);
    }
    store.setFaults(() -> Fault.NONE);
    fixture.advanceMs(120_000);

    fixture.getGroup().restart();
    fixture.assertReadableFrom(acknowledgedCount);
    fixture.assertNoOrphans();
  }

  @Test
  void emptyArchiveDoesNotMoveToASubstituteAtItsOwnUrl() {
    fixture.createTopic();
    fixture.advanceMs(1000);

    store.setSubstituted(true);
    cluster.listGroups().forEach(BrokerFixture::restart);
    fixture.sendMessages(DISK_MESSAGES / 2);

    assertThat(store.getSubstituteObjects()).isEmpty();
    assertThat(fixture.listStoreIssues()).isNotEmpty();
  }

  @Test
  void unusedStoreCanBeChanged() {
    fixture.createTopic();
    fixture.sendMessages(10);

    changeStore();

    fixture.sendMessages(2 * DISK_MESSAGES);
    fixture.assertAllReadableAcrossRestarts();
  }

  @Test
  void storeCanBeChangedOnlyAfterItsMessagesAndPinsHaveEnded() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    cluster.executeRequest(
        0,
        FrameType.PIN_ARCHIVE,
        new PinArchiveRequest(fixture.getGroup().log.getAppliedPosition(), HOUR_MS));
    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));
    fixture.awaitDeletions();

    changeStore();
    assertThat(fixture.listStoreIssues()).isNotEmpty();

    cluster.jumpMs(HOUR_MS);
    fixture.advanceMs(3000);
    assertThat(fixture.listStoreIssues()).isEmpty();
    fixture.sent.clear();
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    fixture.assertAllReadableAcrossRestarts();
  }

  private void changeStore() {
    store.setSubstituted(true);
    store.setLocation("other:");
    cluster.listGroups().forEach(BrokerFixture::restart);
    fixture.advanceMs(3000);
  }
}
