package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.ShardMove;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks every promise of a move against crashes and lost or repeated requests. */
class MoveFaultTest {
  /** Its pages have 4 KiB, so that a small shard takes many. */
  private static final BrokerOptions SMALL_PAGES = new BrokerOptions(1 << 20, 1L << 40);

  @ParameterizedTest(name = "group {0}, losing unapplied commands: {1}")
  @CsvSource({"0,false", "0,true", "1,false", "1,true"})
  void moveSurvivesACrashAtEachStep(int crashedGroupId, boolean losesUnappliedCommands) {
    injectAtEachStep(
        cluster -> {
          if (!losesUnappliedCommands) {
            cluster.groups.get(crashedGroupId).publishCheckpoint();
          }
          cluster.restartGroup(crashedGroupId, losesUnappliedCommands);
        });
  }

  /** A backup has what each group had applied at one moment, and possibly what it had committed. */
  @ParameterizedTest(name = "the source's unapplied commands are included: {0}")
  @ValueSource(booleans = {false, true})
  void backupAtEachStepHasTheShardInExactlyOneGroup(boolean includesUnappliedCommands) {
    injectAtEachStep(
        cluster -> {
          if (includesUnappliedCommands) {
            cluster.groups.getFirst().log.applyCommands(cluster.getBroker(0));
          }
          for (int groupId = 0; groupId < MoveCluster.GROUP_COUNT; groupId++) {
            cluster.restoreGroup(groupId, cluster.groups.get(groupId).log.getAppliedPosition());
          }
          cluster.awaitConfirmations();
        });
  }

  private static void injectAtEachStep(Consumer<MoveCluster> fault) {
    boolean hasEnded = false;
    for (int stepCount = 0; !hasEnded; stepCount++) {
      try (MoveCluster cluster = new MoveCluster(2, SMALL_PAGES)) {
        MoveHistory history = new MoveHistory(cluster, new SplittableRandom(1), 0);
        IntStream.range(0, 80).forEach(_ -> history.runOperation());
        int shardId = cluster.detachHashesFrom(1L << 30);
        cluster.beginMove(shardId, 1);
        IntStream.range(0, stepCount).forEach(_ -> cluster.runStep());
        hasEnded = cluster.getShards().moves().isEmpty();

        fault.accept(cluster);
        IntStream.range(0, 20).forEach(_ -> history.runOperation());
        cluster.awaitMoves();

        assertThat(cluster.getShards().getShard(shardId).groupId()).isEqualTo(1);
        history.checkCompleteHistory();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("the fault came after " + stepCount + " steps", failure);
      }
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(Long.getLong("move.firstSeed", 0), Long.getLong("move.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomMovesAndFaultsKeepAllPromises(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    try (MoveCluster cluster =
        new MoveCluster(
            random.nextInt(1, 4),
            random.nextBoolean() ? SMALL_PAGES : BrokerFixture.DEFAULT_OPTIONS)) {
      long clockLeadMs = random.nextBoolean() ? 0 : 3000;
      for (int groupId = 1; groupId < MoveCluster.GROUP_COUNT; groupId++) {
        cluster
            .groups
            .get(groupId)
            .clock
            .stepWallTimeMs(random.nextLong(-clockLeadMs, clockLeadMs + 1));
      }
      MoveHistory history = new MoveHistory(cluster, random, clockLeadMs);
      for (int round = 0; round < 600; round++) {
        history.runOperation();
        IntStream.range(0, random.nextInt(6)).forEach(_ -> cluster.runStep());
        changeLayout(cluster, history, random);
        injectFault(cluster, random);
      }
      cluster.isRequestLost = _ -> false;
      cluster.isResponseLost = _ -> false;
      cluster.awaitMoves();
      history.checkCompleteHistory();
    }
  }

  private static void changeLayout(
      MoveCluster cluster, MoveHistory history, SplittableRandom random) {
    List<QueueRange> ranges = cluster.getTopic().queueRanges();
    QueueRange range = ranges.get(random.nextInt(ranges.size()));
    ShardMove move = cluster.getShards().findMoveOfShard(range.shardId());
    int choice = random.nextInt(100);
    if (move == null && choice < 10) {
      cluster.beginMove(
          range.shardId(),
          (range.groupId() + random.nextInt(1, MoveCluster.GROUP_COUNT)) % MoveCluster.GROUP_COUNT);
    } else if (move == null && choice < 12 && ranges.size() < 6) {
      cluster.detachHashesFrom(
          random.nextLong(range.hashRange().start() + 1, range.hashRange().end()));
    } else if (move != null && move.state() == ShardMove.State.COPYING && choice < 2) {
      cluster.cancelMove(move.moveId());
    } else if (choice == 99) {
      cluster.isRequestLost = _ -> false;
      cluster.isResponseLost = _ -> false;
      cluster.awaitMoves();
      history.checkDeliveries();
    }
  }

  private static void injectFault(MoveCluster cluster, SplittableRandom random) {
    int groupId = random.nextInt(MoveCluster.GROUP_COUNT);
    long endMs = cluster.getWallTimeMs() + random.nextLong(3000);
    FrameType type = random.nextBoolean() ? FrameType.DECIDE_MOVE : FrameType.READ_SHARD;
    Predicate<MoveCluster.Call> isLost =
        call -> call.type() == type && cluster.getWallTimeMs() < endMs;
    switch (random.nextInt(100)) {
      case 0, 1 -> cluster.restartGroup(groupId, random.nextBoolean());
      case 2, 3, 4 -> cluster.groups.get(groupId).publishCheckpoint();
      case 5 -> cluster.isRequestLost = isLost;
      case 6 -> cluster.isResponseLost = isLost;
      case 7, 8 -> cluster.runForMs(random.nextInt(1000));
      case 9, 10, 11, 12 -> {
        List<MoveCluster.Call> calls =
            cluster.sentCalls.stream()
                .filter(
                    call ->
                        call.type() == FrameType.READ_SHARD || call.type() == FrameType.DECIDE_MOVE)
                .toList();
        if (!calls.isEmpty()) {
          cluster.repeatCall(
              calls.get(calls.size() - 1 - random.nextInt(Math.min(10, calls.size()))));
        }
      }
      default -> {}
    }
  }
}
