package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.cluster.MessageId;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.RecordIdRanges;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.server.admin.ExcludedGroup.StoredRecord;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fenced group 0 has a shipped copy of a record of group 1, which the cluster has removed. */
class ClusterRecordsTest {
  private static final long COPY_POSITION = 1000;
  private static final long FORK_POSITION = 2000;
  private static final int FLAGS_OFFSET = 12;

  @ParameterizedTest
  @CsvSource({
    // The failover has undone the move, and the new primary has removed group 1 itself.
    "true, 3000, false",
    "true, 1500, true",
    // The unshipped change of ownership is that of a later move.
    "false, 3000, true"
  })
  void copyCountsOnlyIfItsMoveCannotHaveBeenUndone(
      boolean wasSourceAtFailover, long ownershipPosition, boolean isExpected) throws IOException {
    ClusterRecords records = new ClusterRecords(_ -> null);
    records.setFailoverGroupIds(wasSourceAtFailover ? Set.of(0, 1) : Set.of(0));
    records.addFencedLog(
        0,
        new RecordIdRanges(List.of(new RecordIdRanges.Epoch(0, 0)), 4000),
        ownershipPosition,
        LogFork.ofEntry(FORK_POSITION));

    assertThat(records.hasRecord(createCopy(), 0)).isEqualTo(isExpected);
  }

  private static StoredRecord createCopy() {
    byte[] header = new byte[MessageRecord.HEADER_SIZE];
    header[FLAGS_OFFSET] = MessageRecord.FLAG_IMPORTED;
    return new StoredRecord(
        new MessageId(1, 1, 500),
        /* location= */ null,
        new FoundMessage(
            MessageState.VISIBLE, COPY_POSITION, 0, FoundMessage.NONE, List.of(), header));
  }
}
