package io.pomelo.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.generator.ArrivalSchedule.ScheduledStep;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.Flow.StepType;
import io.pomelo.bench.workload.Workload;
import io.pomelo.bench.workload.WorkloadFiles;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArrivalScheduleTest {
  @Test
  void flashSaleHasTheDefinedMixAndSkew() {
    Workload workload = WorkloadFiles.loadWorkload("flash-sale");
    List<ScheduledStep> steps = listMeasuredSteps(workload, 30_000, 1);

    assertThat(steps.size()).isCloseTo(300_000, withinPercentage(2));
    assertThat(computeShare(steps, step -> step.step().type() == StepType.TRANSACTION))
        .isCloseTo(0.06, withinPercentage(2));
    assertThat(computeShare(steps, step -> step.step().delay().toSeconds() == 20))
        .isCloseTo(0.06, withinPercentage(2));
    assertThat(computeShare(steps, step -> !KeySpace.isOrderKey(getKey(step))))
        .isCloseTo(0.88 / 5, withinPercentage(2));
    // The first rank has 1 / 6.283 of Zipf 1.0 over 300, and 1 / 6.603 of Zipf 1.1 over 10,000.
    assertThat(computeShare(steps, step -> step.execution().key.getTopic().equals("events-0")))
        .isCloseTo(1 / 6.283, withinPercentage(5));
    assertThat(computeShare(steps, step -> getKey(step).equals("sku-2-0")))
        .isCloseTo(0.176 / 6.603, withinPercentage(5));
  }

  @Test
  void rateAndQueuesScaleWithBrokerGroups() {
    RunOptions options = new RunOptions(WorkloadFiles.loadWorkload("flash-sale"));
    assertThat(new RunTopics(null, options, "", 3).getQueueCount()).isEqualTo(90_000);
    assertThat(options.getRate(3)).isEqualTo(87_600);
    assertThat(options.rate(50_000).getRate(3)).isEqualTo(50_000);
  }

  @Test
  void orderPipelineHasSevenMessagesPerOrder() {
    List<ScheduledStep> steps =
        listMeasuredSteps(WorkloadFiles.loadWorkload("order-pipeline"), 7_000, 1);
    assertThat(steps.stream().filter(ScheduledStep::last).count())
        .isCloseTo(10_000, withinPercentage(3));
    assertThat(steps).isSortedAccordingTo(Comparator.comparingLong(ScheduledStep::timeNanos));
  }

  @Test
  void seedDeterminesTimesAndKeys() {
    Workload workload = WorkloadFiles.loadWorkload("plain");
    LongFunction<List<String>> describeSteps =
        seed ->
            listMeasuredSteps(workload, 100, seed).stream()
                .map(step -> step.timeNanos() + getKey(step))
                .toList();
    assertThat(describeSteps.apply(1))
        .containsExactlyElementsOf(describeSteps.apply(1))
        .isNotEqualTo(describeSteps.apply(2));
  }

  @Test
  void followsRateProfile() {
    Workload workload =
        WorkloadFiles.parseWorkload(
            "ramp",
            """
        rate: 1
        rate-profile: [{at: 2s, factor: 0}, {at: 6s, factor: 4}]
        topics: [{name: orders}]
        flows: [{steps: [{type: event}]}]
        consumer-groups: [{name: stock}]
        """);
    Map<Long, Long> countsBySecond =
        listMeasuredSteps(workload, 5_000, 1).stream()
            .collect(
                Collectors.groupingBy(
                    step -> step.timeNanos() / 1_000_000_000, Collectors.counting()));
    assertThat(countsBySecond).doesNotContainKeys(0L, 1L);
    assertThat(countsBySecond.get(3L)).isCloseTo(7_500, withinPercentage(5));
    assertThat(countsBySecond.get(9L)).isCloseTo(20_000, withinPercentage(5));
  }

  private static List<ScheduledStep> listMeasuredSteps(Workload workload, long rate, long seed) {
    RunTopics topics = new RunTopics(null, new RunOptions(workload), "", 1);
    PromiseChecker checker = new PromiseChecker(1, List.of("stock"));
    List<KeySpace> keySpaces =
        IntStream.range(0, workload.flows().size())
            .mapToObj(index -> new KeySpace(workload.flows().get(index), index, topics, checker))
            .toList();
    Timeline timeline = new Timeline(Duration.ZERO, Duration.ofSeconds(3), Duration.ofSeconds(10));
    ArrivalSchedule schedule =
        new ArrivalSchedule(
            workload, keySpaces, timeline, (double) rate, 0, new SplittableRandom(seed));
    return Stream.generate(schedule::takeNextStep)
        .takeWhile(Objects::nonNull)
        .filter(step -> step.timeNanos() >= 0)
        .toList();
  }

  private static double computeShare(List<ScheduledStep> steps, Predicate<ScheduledStep> filter) {
    return (double) steps.stream().filter(filter).count() / steps.size();
  }

  private static String getKey(ScheduledStep step) {
    return step.execution().key.getKey();
  }
}
