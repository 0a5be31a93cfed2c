package io.pomelo.protocol.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class GetOffsetsResponseTest {
  private static final long FIRST_RESTORE_BASE = 300_000_000_000_000L;
  private static final long SECOND_RESTORE_BASE = FIRST_RESTORE_BASE + 36_000_000_000L;

  @Test
  void offsetOfTheBackupsHistoryContinuesAtMostAtTheBackupsEnd() {
    GetOffsetsResponse state =
        createResponse(new OffsetEpoch(0, 0), new OffsetEpoch(SECOND_RESTORE_BASE, 200));

    assertThat(state.resolveClientOffset(150)).isEqualTo(150);
    assertThat(state.resolveClientOffset(250)).isEqualTo(200);
  }

  /** The first restore used an older backup, so its consumer lacks messages below offset 200. */
  @Test
  void offsetOfAReplacedRestoreContinuesAtTheStart() {
    GetOffsetsResponse state =
        createResponse(new OffsetEpoch(0, 0), new OffsetEpoch(SECOND_RESTORE_BASE, 200));

    assertThat(state.resolveClientOffset(FIRST_RESTORE_BASE + 120)).isZero();
  }

  @Test
  void offsetBeforeTheOldestListedRestoreContinuesAtTheStart() {
    GetOffsetsResponse state = createResponse(new OffsetEpoch(SECOND_RESTORE_BASE, 200));

    assertThat(state.resolveClientOffset(150)).isZero();
  }

  private static GetOffsetsResponse createResponse(OffsetEpoch... epochs) {
    return new GetOffsetsResponse(
        new QueueDescription(0, 0, 300, -1),
        false,
        1,
        0,
        false,
        false,
        List.of(epochs),
        new QueueProgress(0, List.of()),
        false,
        null,
        QueueAncestry.NONE,
        0);
  }
}
