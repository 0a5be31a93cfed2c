package io.pomelo.controller.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.DeleteTopicRequest;
import io.pomelo.protocol.metadata.OperationIds;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ChangeHistoryTest {
  private ChangeHistory history = new ChangeHistory();

  @Test
  void onlyAChangeOfTheSameSubjectMakesARequestStaleAlsoAfterARestart() {
    history.recordChange(createChange("orders", 5), 5, 6);
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    history.captureCheckpoint(builder);
    history = new ChangeHistory();
    history.restoreCheckpoint(builder.publish());

    assertStale("orders", 5, 9);
    assertThat(history.checkChange(createChange("orders", 6), 9)).isTrue();
    assertThat(history.checkChange(createChange("payments", 5), 9)).isTrue();
  }

  @Test
  void requestThatPredatesTheHistoryIsStale() {
    assertStale("orders", 4, 5);
    history.recordChange(createChange("payments", 5), 5, 6);
    assertStale("orders", 4, 6);
  }

  @Test
  void requestThatPredatesAnEvictedChangeIsStale() {
    for (int version = 0; version <= ChangeHistory.MAX_SUBJECTS; version++) {
      history.recordChange(createChange("topic-" + version, version), version, version + 1);
    }

    assertStale("topic-0", 0, 10_000);
    assertThat(history.checkChange(createChange("topic-0", 1), 10_000)).isTrue();
  }

  @Test
  void requestThatPredatesARestoreIsStale() {
    history.recordChange(createChange("payments", 5), 5, 6);
    assertStale("orders", 8, RestoreGeneration.getFirstValue(1));
  }

  @Test
  void randomOperationIdHasNoBaseVersion() {
    assertThat(history.checkChange(new DeleteTopicRequest(new UUID(1, 2), "orders"), 5)).isFalse();
  }

  private void assertStale(String topic, long baseVersion, long currentVersion) {
    assertThatThrownBy(() -> history.checkChange(createChange(topic, baseVersion), currentVersion))
        .hasMessageContaining("topic " + topic + " may have changed");
  }

  private static DeleteTopicRequest createChange(String topic, long baseVersion) {
    return new DeleteTopicRequest(OperationIds.createId(baseVersion, 1), topic);
  }
}
