package io.pomelo.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.move.MoveReport;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Splits that cannot proceed. */
class SplitWaitTest {
  private static final String CONFLICT = "consumer group 'stock' has a client of release 0.3";

  @Test
  void splitThatWaitsForAnUnavailableSourceCancelsNoOtherMove() {
    ControllerFixture fixture = ControllerFixture.createWithShards(2);
    fixture.createTopic("orders", 12);
    fixture.sourceStage = MoveReport.Stage.COPYING;
    fixture.addGroup(2);
    fixture.rebalanceGroups();
    fixture.runUntil(() -> fixture.getMetadata().getShards().moves().size() == 2);
    List<ShardMove> moves = fixture.getMetadata().getShards().moves();
    fixture.silentGroupIds = Set.of(0);
    IntStream.range(0, 30).forEach(_ -> fixture.runRound());

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> fixture.raiseQueueCount("orders", 24))
          .hasMessageContaining("the split waits");
    }

    assertThat(fixture.getMetadata().getShards().moves()).isEqualTo(moves);
  }

  @Test
  void rebalanceNamesTheConsumerThatPreventsItsSplit() {
    ControllerFixture fixture = createWithConflict();
    fixture.addGroup(1);
    fixture.rebalanceGroups();

    fixture.runUntil(
        () ->
            fixture
                .describeGrowth()
                .waits()
                .contains(new GrowthWait(0, GrowthWait.Cause.MOVE, "", CONFLICT)));
    assertThat(fixture.getMetadata().getTopic("orders").getQueueCount()).isEqualTo(3);
    fixture.reservationHandler = SplitWaitTest::confirmReservation;
    fixture.finishMoves();

    assertThat(fixture.getMetadata().getTopic("orders").listQueues(1)).isNotEmpty();
  }

  /** A current client declares that it obeys key leases a round trip after its join. */
  @Test
  void briefConflictDoesNotFailASplit() {
    ControllerFixture fixture = createWithConflict();
    long endMs = fixture.clock.getMonotonicMs() + 1000;
    fixture.reservationHandler =
        callback -> {
          if (fixture.clock.getMonotonicMs() < endMs) {
            refuseReservation(callback);
          } else {
            confirmReservation(callback);
          }
        };

    fixture.raiseQueueCount("orders", 4);

    assertThat(fixture.getMetadata().getTopic("orders").getQueueCount()).isEqualTo(4);
  }

  private static ControllerFixture createWithConflict() {
    ControllerFixture fixture = ControllerFixture.createWithShards(1);
    fixture.groupBudgetBytes = 256L << 20;
    fixture.createTopic("orders", 3);
    fixture.reservationHandler = SplitWaitTest::refuseReservation;
    fixture.runRound();
    return fixture;
  }

  private static void refuseReservation(NodeRequestSender.Callback callback) {
    callback.onFailure(
        ErrorCode.SUBSCRIPTION_CONFLICT, new ErrorResponse(ErrorResponse.NO_LEADER, CONFLICT));
  }

  private static void confirmReservation(NodeRequestSender.Callback callback) {
    callback.onResponse(
        ControllerFixture.encodeValue(body -> Wire.writeList(body, List.of(1), Wire::writeVarInt)));
  }
}
