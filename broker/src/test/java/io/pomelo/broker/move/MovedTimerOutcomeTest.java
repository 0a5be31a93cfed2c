package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.timer.CancelTimersResponse;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The result of a cancellation agrees with the timer's delivery, whichever group answers. */
class MovedTimerOutcomeTest {
  private final MoveCluster cluster = new MoveCluster(1);
  private final MoveClient client = new MoveClient(cluster);
  private final long dueMs = cluster.getWallTimeMs() + 60_000;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void idOfACopyCancelsTheTimerAfterTheNextMove() {
    client.sendTimer("a", "timer", dueMs);
    cluster.moveShard(0, 1);
    GlobalRecordId copyId = findStoredId(1);
    cluster.moveShard(0, 2);

    assertThat(client.cancelTimer(copyId, dueMs)).isEqualTo(ErrorCode.NONE);

    passDueTime();
    assertThat(cluster.readBodies()).isEmpty();
  }

  @Test
  void idOfACopyThatTheOwnerLacksIsRefused() {
    client.sendTimer("a", "timer", dueMs);
    cluster.moveShard(0, 1);
    GlobalRecordId copyId = findStoredId(1);
    cluster.moveShard(0, 2);
    cluster.moveShard(0, 0);

    assertThat(client.cancelTimer(copyId, dueMs)).isEqualTo(ErrorCode.TIMER_NOT_FOUND);

    passDueTime();
    assertThat(cluster.readBodies()).containsExactly("timer");
  }

  @Test
  void formerOwnerReportsAsFiredOnlyTheTimersThatItPublished() {
    long earlyDueMs = cluster.getWallTimeMs() + 100;
    GlobalRecordId firedId = client.sendTimer("a", "fired", earlyDueMs);
    GlobalRecordId cancelledId = client.sendTimer("a", "cancelled", dueMs);
    cluster.runForMs(1000);
    cluster.moveShard(0, 1);
    assertThat(client.cancelTimer(cancelledId, dueMs)).isEqualTo(ErrorCode.NONE);
    passDueTime();
    // Only group 1 passes the end of its history.
    cluster.groups.get(1).clock.advanceMs(Duration.ofHours(3).toMillis());
    client.sendTimer("a", "ends the history", cluster.groups.get(1).getWallTimeMs());
    cluster.runForMs(3000);
    cluster.groups.getFirst().publishCheckpoint();
    cluster.restartGroup(0, /* losesUnappliedCommands= */ false);

    assertThat(client.cancelTimer(firedId, earlyDueMs)).isEqualTo(ErrorCode.TIMER_ALREADY_FIRED);
    assertThat(client.cancelTimer(cancelledId, dueMs)).isEqualTo(ErrorCode.TIMER_NOT_FOUND);
    assertThat(cluster.readBodies()).doesNotContain("cancelled");
  }

  @Test
  void cancellationCanBeRepeatedWhileTheFirstOwnerHasOnlyAFormerCopy() {
    long distantDueMs = dueMs + Duration.ofHours(2).toMillis();
    GlobalRecordId id = client.sendTimer("a", "timer", distantDueMs);
    cluster.moveShard(0, 1);
    purgeTimers(0);
    cluster.moveShard(0, 0);
    cluster.moveShard(0, 2);
    assertThat(client.cancelTimer(id, distantDueMs)).isEqualTo(ErrorCode.NONE);
    purgeTimers(2);

    assertThat(client.cancelTimer(id, distantDueMs)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void repeatedCancellationIsUnverifiedIfTheFirstRecordIsUnreadable() {
    long distantDueMs = dueMs + Duration.ofHours(2).toMillis();
    client.sendTimer("a", "imported", distantDueMs + Duration.ofDays(1).toMillis());
    cluster.moveShard(0, 1);
    GlobalRecordId id = client.sendTimer("a", "timer", distantDueMs);
    cluster.moveShard(0, 2);
    assertThat(client.cancelTimer(id, distantDueMs)).isEqualTo(ErrorCode.NONE);
    purgeTimers(2);
    cluster.groups.get(1).storage.damageStoredRecords();

    assertThat(client.cancelTimer(id, distantDueMs)).isEqualTo(CancelTimersResponse.UNVERIFIED);
  }

  /** Time passes in group {@code groupId} only, so the others keep their dead timers. */
  private void purgeTimers(int groupId) {
    cluster.groups.get(groupId).advanceMs(30_000);
  }

  private void passDueTime() {
    cluster.advanceClocksMs(60_000);
    cluster.runForMs(2000);
  }

  /** Returns the id under which a client of release 0.3 lists the only timer of a group. */
  private GlobalRecordId findStoredId(int groupId) {
    MessageFilter filter =
        new MessageFilter(MessageFilter.ANY, KeyHash.NO_KEY, MessageFilter.ANY, 0, Long.MAX_VALUE);
    Page<FoundMessage> page =
        cluster
            .getEndpoint(groupId)
            .executeRequest(
                new RecordingConnection(),
                FrameType.FIND_MESSAGES,
                new FindMessagesRequest(
                    FindMessagesRequest.Source.TIMERS, 0, filter, Cursor.START, 1, 0))
            .decodeBody(body -> Page.decode(body, FoundMessage::decode));
    return new GlobalRecordId(groupId, page.items().getFirst().position());
  }
}
