package io.pomelo.simulation.scenario;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes the standby commands with added groups, rebuilt nodes and link failures in a random order.
 * The system properties {@code region.firstSeed} and {@code region.seeds} set the first seed and
 * the number of seeds.
 */
class RegionSeedsTest {
  private static final int STEP_COUNT = 10;

  enum Step {
    ADD_GROUP,
    REBUILD_NODE,
    REBUILD_CONTROLLER_LEADER,
    INTERRUPT_LINK,
    ADD_STANDBY,
    REMOVE_STANDBY,
    SWITCH_OVER,
    SWITCH_OVER_WITHOUT_NODE,
    REMOVE_DURING_SWITCHOVER,
    REPLACE_LOST_PRIMARY
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("region.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("region.seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void eachGroupLeadsInTheRegionThatHasItsData(long seed) {
    // Every third seed has the format version at which nodes without a standby get no plan.
    int formatVersion = seed % 3 == 0 ? FormatVersion.V4 : FormatVersion.CURRENT;
    RegionOperator operator = new RegionOperator(seed, formatVersion);
    SeededRandom random = operator.scenario.kernel.getRandom();
    List<Step> steps = new ArrayList<>();
    try {
      while (steps.size() < STEP_COUNT) {
        steps.add(
            random.chooseElement(
                Stream.of(Step.values())
                    .filter(step -> isPossible(step, operator, formatVersion, steps))
                    .toList()));
        runStep(steps.getLast(), operator, random);
        operator.sendMessages();
      }
      if (!operator.regions.hasStandby()) {
        steps.add(Step.ADD_STANDBY);
        operator.regions.addStandby();
      }
      operator.checkRegions();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "after %s: %s%n%s"
              .formatted(steps, e.getMessage(), operator.scenario.cluster.describeReplicas()),
          e);
    }
  }

  private static boolean isPossible(
      Step step, RegionOperator operator, int formatVersion, List<Step> earlierSteps) {
    return switch (step) {
      // At format version 4, a group that is added after a failover cannot get a standby.
      case ADD_GROUP ->
          operator.countGroups() < RegionOperator.MAX_GROUP_COUNT
              && (formatVersion > FormatVersion.V4
                  || !earlierSteps.contains(Step.REPLACE_LOST_PRIMARY));
      case REBUILD_NODE, REBUILD_CONTROLLER_LEADER -> true;
      case ADD_STANDBY -> !operator.regions.hasStandby();
      case REMOVE_DURING_SWITCHOVER -> operator.regions.hasStandby() && operator.countGroups() > 1;
      case INTERRUPT_LINK,
          REMOVE_STANDBY,
          SWITCH_OVER,
          SWITCH_OVER_WITHOUT_NODE,
          REPLACE_LOST_PRIMARY ->
          operator.regions.hasStandby();
    };
  }

  private static void runStep(Step step, RegionOperator operator, SeededRandom random) {
    SecondRegion regions = operator.regions;
    switch (step) {
      case ADD_GROUP -> operator.addGroup(/* isIsolated= */ random.nextBoolean());
      case REBUILD_NODE ->
          operator.rebuildNode(
              random.chooseElement(operator.scenario.cluster.listMachinesInService()));
      case REBUILD_CONTROLLER_LEADER -> {
        Machine leader = regions.awaitControllerLeader();
        operator.rebuildNode(leader);
        regions.transferControllerLeadership(leader);
      }
      case INTERRUPT_LINK -> {
        Runnable healLink = SecondRegion.blockLinks(regions.getPrimary(), regions.getStandby());
        operator.sendMessages();
        operator.scenario.runForMs(random.nextInt(10_000));
        healLink.run();
      }
      case ADD_STANDBY -> regions.addStandby();
      case REMOVE_STANDBY -> operator.removeStandby();
      case SWITCH_OVER -> operator.switchOver();
      case SWITCH_OVER_WITHOUT_NODE ->
          operator.switchOverWithout(
              random.chooseElement(operator.scenario.cluster.listMachinesInService()));
      // Group 0 shares its machines with the controller, whose link must work.
      case REMOVE_DURING_SWITCHOVER -> {
        if (operator
            .tryRemoveDuringSwitchover(random.nextInt(1, operator.countGroups()))
            .isEmpty()) {
          regions.eraseMachines(regions.getStandby());
        }
      }
      case REPLACE_LOST_PRIMARY -> operator.replaceLostPrimary();
    }
  }
}
