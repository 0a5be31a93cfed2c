package io.pomelo.broker.archive;

import static io.pomelo.broker.archive.ArchiveFixture.DISK_MESSAGES;
import static io.pomelo.broker.archive.ArchiveFixture.HOUR_MS;
import static io.pomelo.broker.archive.ArchiveFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.storage.archive.FileId;
import io.pomelo.storage.object.MemoryObjectStore;
import io.pomelo.storage.object.MemoryObjectStore.Fault;
import io.pomelo.storage.object.StoreMarker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive with a failing store, unreadable objects and changing leaders. */
class ArchiveFaultTest {
  private final ArchiveFixture fixture = new ArchiveFixture();
  private final BrokerCluster cluster = fixture.cluster;
  private final MemoryObjectStore store = fixture.store;

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  /** Each round fails one later request, or restarts the leader after it, than the one before. */
  @ParameterizedTest
  @EnumSource(
      value = Fault.class,
      names = {"NONE", "UNAVAILABLE", "LOST_RESPONSE", "DELAYED"})
  void faultAtEachRequestOfUploadsAndDeletionsLosesNothingAndLeavesNoOrphan(Fault fault) {
    fixture.createTopic(new TopicConfig(1000, TransactionOrder.PREPARE));
    fixture.sendMessages(DISK_MESSAGES);
    int acknowledgedCount = 0;
    for (int round = 0; round < 40; round++) {
      store.setFaults(() -> Fault.UNAVAILABLE);
      fixture.sendMessages(DISK_MESSAGES / 16);
      acknowledgedCount += DISK_MESSAGES / 16;
      fixture.resetProgress(acknowledgedCount);
      int[] remainingCount = {round};
      store.setFaults(() -> remainingCount[0]-- == 0 ? stopLeaderOrFail(fault) : Fault.NONE);
      fixture.advanceMs(25_000);
      if (fixture.getGroup().executors.replica.isPaused()) {
        fixture.getGroup().executors.replica.setPaused(false);
        fixture.getGroup().restart();
        fixture.advanceMs(2000);
      }
      store.completeDelayedRequests();
    }
    store.setFaults(() -> Fault.NONE);
    fixture.advanceMs(120_000);

    fixture.assertReadableFrom(acknowledgedCount);
    fixture.assertNoOrphans();
    assertThat(fixture.listStoreIssues()).isEmpty();
  }

  /** A paused replica never learns the request's outcome. */
  private Fault stopLeaderOrFail(Fault fault) {
    fixture.getGroup().executors.replica.setPaused(fault == Fault.NONE);
    return fault;
  }

  @Test
  void outageStopsSendsOnlyWhenTheDiskIsFullAndUploadsCatchUp() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    store.setFaults(() -> Fault.UNAVAILABLE);

    fillDisk();
    assertThatThrownBy(() -> fixture.sendMessages(DISK_MESSAGES / 10))
        .hasMessageContaining("cannot upload old messages: the object store is unavailable");
    assertThat(fixture.sent).hasSizeGreaterThan(DISK_MESSAGES * 5 / 4);
    assertThat(fixture.listStoreIssues()).singleElement().asString().contains("is unavailable");

    store.setFaults(() -> Fault.NONE);
    fixture.advanceMs(5000);
    fixture.sendMessages(DISK_MESSAGES);
    fixture.assertReadableFrom(0);
    assertThat(fixture.listStoreIssues()).isEmpty();
  }

  @Test
  void outageDoesNotDropTheArchivedBacklogOfADroppingTopic() {
    fixture.createTopic(TopicConfig.DEFAULT.withBacklogQuota(0, BacklogPolicy.DROP));
    fixture.sendMessages(DISK_MESSAGES);
    store.setFaults(() -> Fault.UNAVAILABLE);
    fillDisk();
    assertThatThrownBy(() -> fixture.sendMessages(DISK_MESSAGES / 10))
        .hasMessageContaining("cannot upload");
    fixture.advanceMs(10_000);

    store.setFaults(() -> Fault.NONE);
    fixture.advanceMs(5000);
    fixture.assertReadableFrom(0);
  }

  /** Then waits until space no longer seems to be freed, in which case sends would only wait. */
  private void fillDisk() {
    while (fixture.getGroup().getBroker().getDiskStatus().headroomBytes() > 0) {
      fixture.sendMessages(DISK_MESSAGES / 50);
    }
    fixture.advanceMs(5000);
  }

  @Test
  void hangingUploadIsReported() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    fixture.getGroup().executors.objectStore.setPaused(true);
    fixture.sendMessages(DISK_MESSAGES / 8);
    fixture.advanceMs(100_000);
    assertThat(fixture.listStoreIssues()).singleElement().asString().contains("has not ended");

    fixture.getGroup().executors.objectStore.setPaused(false);
    fixture.advanceMs(5000);
    assertThat(fixture.listStoreIssues()).isEmpty();
    fixture.assertReadableFrom(0);
  }

  @Test
  void hangingStoreDelaysOnlyTheArchivedQueue() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    TopicMetadata other = cluster.createTopic("refunds", TopicConfig.DEFAULT);
    BrokerFixture group = fixture.getGroup();
    group.executors.objectStore.setPaused(true);
    TestStream stream = new TestStream(group, FetchRequest.NO_MEMBERSHIP, 1 << 30);
    stream.addQueues(
        new StreamQueue(fixture.getQueue(0).queueId(), 0, 0),
        new StreamQueue(other.listQueues().getFirst().queueId(), 0, 0));
    cluster.advanceMs(100);

    group.newProducer("").send(TestMessage.of(other, "a", "refund"));
    cluster.advanceMs(50);
    assertThat(stream.takeBodies()).containsExactly("refund");
    assertThat(fixture.fetchOnce(DISK_MESSAGES - 1).errorCode()).isEqualTo(ErrorCode.NONE);
    assertThat(fixture.fetchOnce(0).errorCode()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    cluster.advanceMs(20_000);
    assertThat(stream.takeEntries()).isEmpty();
    assertThat(stream.takeCloseCodes()).isEmpty();

    group.executors.objectStore.setPaused(false);
    cluster.advanceMs(5000);
    assertThat(stream.takeBodies()).isEqualTo(fixture.selectBodies(fixture.getQueue(0)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "flipped", "truncated", "swapped"})
  void unreadableObjectFailsItsReadsByNameAndNoOthers(String damage) {
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    NavigableMap<String, byte[]> objects = fixture.getObjects(0);
    List<String> keys = List.copyOf(objects.keySet());
    // Data, a directory and a page of the manifest are among them.
    for (String key : keys.subList(keys.size() / 3, keys.size() / 3 + 80)) {
      byte[] original = objects.get(key);
      switch (damage) {
        case "deleted" -> objects.remove(key);
        case "truncated" -> objects.put(key, Arrays.copyOf(original, original.length - 1));
        case "swapped" -> objects.put(key, objects.get(keys.getFirst()));
        default -> {
          byte[] flipped = original.clone();
          for (int index = 0; index < flipped.length; index += 500) {
            flipped[index] ^= 1;
          }
          objects.put(key, flipped);
        }
      }
      fixture.getGroup().restart();

      List<Integer> numbers = new ArrayList<>();
      RecordingConnection.Frame response = fetchUntilFailure(numbers);
      assertThat(numbers).isEqualTo(IntStream.range(0, numbers.size()).boxed().toList());
      // Replay reads neither the ids nor the time marks, which may have an object of their own.
      if (numbers.size() < fixture.sent.size()) {
        assertThat(ErrorResponse.decode(response.body()).message()).contains(key);
        assertThat(fixture.listStoreIssues()).anyMatch(issue -> issue.contains(key));
      }
      assertThat(fixture.fetchOnce(DISK_MESSAGES * 3 / 2).errorCode()).isEqualTo(ErrorCode.NONE);
      objects.put(key, original);
      assertThat(fixture.fetchOnce(numbers.size()).errorCode()).isEqualTo(ErrorCode.NONE);
    }
  }

  private RecordingConnection.Frame fetchUntilFailure(List<Integer> numbers) {
    while (true) {
      RecordingConnection.Frame response = fixture.fetchOnce(numbers.size());
      if (response.errorCode() != ErrorCode.NONE || numbers.size() == fixture.sent.size()) {
        return response;
      }
      for (TestEntry entry : response.decodeBody(TestEntry::decodeEntries)) {
        numbers.add(Integer.valueOf(Objects.requireNonNull(entry.body()).strip()));
      }
    }
  }

  @Test
  void segmentWithoutADirectoryIsRemovedOnceItsTimeHasExpired() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    String firstKey = fixture.getObjects(0).firstKey();
    fixture
        .getObjects(0)
        .keySet()
        .removeIf(key -> key.startsWith(firstKey.substring(0, firstKey.length() - 1)));
    fixture.getGroup().restart();
    fixture.resetProgress(DISK_MESSAGES);
    cluster.jumpMs(11 * HOUR_MS);
    fixture.awaitDeletions();

    assertThat(fixture.getObjects(0)).isEmpty();
    assertThat(fixture.getGroup().getBroker().getArchive().getManifest().entries()).isEmpty();
  }

  @Test
  void leaderSparesTheObjectsOfLaterLeadersAndOfOtherOwners() {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    FileId id = Objects.requireNonNull(FileId.parseKey(fixture.getObjects(0).firstKey()));
    List<String> keys =
        Stream.of(
                new FileId(id.ownerId(), 1, 0, id.epoch() - 1, 1),
                new FileId(id.ownerId(), 1, 0, id.epoch() + 1, 1),
                new FileId(id.ownerId() + 1, 1, 0, id.epoch() - 1, 1))
            .map(other -> other.formatKeyPrefix(0) + "0")
            .toList();
    keys.forEach(key -> store.getObjects().put(key, new byte[1]));
    fixture.advanceMs(120_000);

    assertThat(keys.stream().map(store.getObjects()::containsKey))
        .containsExactly(false, true, true);
  }

  @Test
  void restoredGroupReadsButNeverDeletesTheOriginalsObjects() {
    fixture.createTopic();
    fixture.sendMessages(2 * DISK_MESSAGES);
    Set<String> originalKeys = Set.copyOf(fixture.getObjects(0).keySet());
    fixture.getGroup().log.setRestoreGeneration(1);
    fixture.getGroup().restart();
    fixture.getGroup().getBroker().getQueues().getConfirmation().proposeConfirmation();
    fixture.advanceMs(100);
    fixture.sendMessages(DISK_MESSAGES);
    fixture.assertReadableFrom(0);

    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));
    fixture.advanceMs(120_000);
    assertThat(fixture.getObjects(0).keySet()).isEqualTo(originalKeys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherStoreReceivesNothing(boolean isOfAnotherCluster) throws IOException {
    fixture.createTopic();
    fixture.sendMessages(DISK_MESSAGES);
    store.getObjects().clear();
    if (isOfAnotherCluster) {
      new StoreMarker(new UUID(2, 2), new UUID(3, 3)).claimStore(store);
    }
    fixture.getGroup().restart();
    fixture.sendMessages(DISK_MESSAGES / 8);

    assertThat(fixture.getObjects(0)).isEmpty();
    assertThat(fixture.listStoreIssues())
        .singleElement()
        .asString()
        .contains(isOfAnotherCluster ? "belongs to another cluster" : "is not the store that has");
  }
}
