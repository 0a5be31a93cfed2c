package io.pomelo.bench.workload;

import io.pomelo.bench.checker.BodyKind;
import io.pomelo.bench.workload.Flow.Mode;
import io.pomelo.bench.workload.Flow.SkuKeys;
import io.pomelo.bench.workload.Flow.Step;
import io.pomelo.bench.workload.Flow.StepType;
import io.pomelo.bench.workload.Workload.BodySize;
import io.pomelo.bench.workload.Workload.ConsumerGroupSpec;
import io.pomelo.bench.workload.Workload.OfflinePeriod;
import io.pomelo.bench.workload.Workload.Thresholds;
import io.pomelo.bench.workload.Workload.TopicSet;
import io.pomelo.bench.workload.Workload.TransactionMix;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The schema of a workload file: its keys, defaults and limits. */
final class WorkloadParser {
  private static final int MAX_WEIGHT = 1_000_000_000;
  private static final int MAX_SKEW = 10;
  private static final int MAX_NAME_LENGTH = 64;

  /** The generator keeps order state for each pair of a topic and a SKU key that it has used. */
  private static final int MAX_SKU_PAIRS = 20_000_000;

  private WorkloadParser() {}

  /** Returns the document's entries, with those that it inherits from a built-in workload. */
  private static YamlMapping parseRoot(String name, byte[] content) {
    YamlMapping root =
        YamlMapping.parseDocument(
            name,
            content,
            "extends",
            "rate",
            "rate-profile",
            "warm-up",
            "duration",
            "seed",
            "topics",
            "body",
            "producers",
            "transactions",
            "flows",
            "consumer-groups",
            "timers",
            "producer-restart",
            "evict-page-cache-before",
            "faults",
            "thresholds");
    if (root.hasKey("extends")) {
      String base =
          WorkloadFiles.BUILT_IN_NAMES.get(
              root.getChoiceIndex("extends", 0, WorkloadFiles.BUILT_IN_NAMES));
      root.inheritEntries(parseRoot(base, WorkloadFiles.readResource(base)));
    }
    return root;
  }

  static Workload parseWorkload(String name, byte[] content) {
    YamlMapping root = parseRoot(name, content);
    root.requireKeys("rate");
    YamlMapping body = root.getMapping("body", "size", "sigma", "kind");
    YamlMapping producers = root.getMapping("producers", "clients", "callers", "send-timeout");
    List<TopicSet> topicSets = parseTopicSets(root);
    List<Flow> flows = parseFlows(root, topicSets);
    return new Workload(
        name,
        root.getLong("rate", 0, 1, Workload.MAX_RATE),
        parseRateProfile(root),
        root.getDuration("warm-up", Duration.ofSeconds(10)),
        root.getPositiveDuration("duration", Duration.ofMinutes(1)),
        root.getLong("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE),
        topicSets,
        new BodySize(
            body.getValue("size", 1024, text -> BodySize.checkSize(Units.parseSize(text))),
            body.getDouble("sigma", 0, 0, 3)),
        body.getEnum("kind", List.of(BodyKind.values())),
        producers.getInt("clients", 1, 1, Workload.MAX_CLIENT_COUNT),
        producers.getInt("callers", 1_000, 1, Workload.MAX_CALLER_COUNT),
        producers.getPositiveDuration("send-timeout", Duration.ofSeconds(10)),
        parseTransactionMix(root),
        flows,
        parseConsumerGroups(root),
        ScenarioParser.parseTimerPreload(root),
        ScenarioParser.parseProducerRestart(root, flows),
        root.hasKey("evict-page-cache-before")
            ? root.getDuration("evict-page-cache-before", Duration.ZERO)
            : null,
        FaultScheduleParser.parseSchedule(root),
        parseThresholds(root));
  }

  private static RateProfile parseRateProfile(YamlMapping root) {
    List<RateProfile.Point> points = new ArrayList<>();
    for (YamlMapping point : root.getMappings("rate-profile", 0, "at", "factor")) {
      point.requireKeys("at", "factor");
      Duration at = point.getDuration("at", Duration.ZERO);
      if (!points.isEmpty() && at.compareTo(points.getLast().at()) <= 0) {
        throw point.createError("at", "must be later than the previous point");
      }
      points.add(new RateProfile.Point(at, point.getDouble("factor", 1, 0, 1_000)));
    }
    RateProfile profile = new RateProfile(List.copyOf(points));
    if (profile.getPeakFactor() == 0) {
      throw root.createError("rate-profile", "at least one factor must be above 0");
    }
    return profile;
  }

  private static List<TopicSet> parseTopicSets(YamlMapping root) {
    Set<String> names = new HashSet<>();
    List<TopicSet> topicSets = new ArrayList<>();
    for (YamlMapping topics :
        root.getMappings("topics", 1, "name", "count", "queues", "skew", "retention")) {
      topicSets.add(
          new TopicSet(
              getUniqueName(topics, names),
              topics.getInt("count", 1, 1, 100_000),
              topics.getInt("queues", 8, 1, Workload.MAX_QUEUE_COUNT),
              topics.getDouble("skew", 0, 0, MAX_SKEW),
              topics.hasKey("retention")
                  ? topics.getPositiveDuration("retention", Duration.ZERO)
                  : null));
    }
    return List.copyOf(topicSets);
  }

  private static TransactionMix parseTransactionMix(YamlMapping root) {
    YamlMapping mix =
        root.getMapping("transactions", "commit", "rollback", "unreported", "ledger-time");
    double rollback = mix.getDouble("rollback", 0, 0, 100);
    double unreported = mix.getDouble("unreported", 0, 0, 100);
    double commit = mix.getDouble("commit", Math.max(0, 100 - rollback - unreported), 0, 100);
    double total = commit + rollback + unreported;
    if (Math.abs(total - 100) > 1e-9) {
      throw root.createError(
          "transactions",
          "commit, rollback and unreported are percentages and must add up to 100, not " + total);
    }
    // Unreported transactions commit in the same proportion as reported ones.
    return new TransactionMix(
        rollback == 0 ? 1 : commit / (commit + rollback),
        unreported / 100,
        mix.getDuration("ledger-time", Duration.ZERO));
  }

  private static List<Flow> parseFlows(YamlMapping root, List<TopicSet> topicSets) {
    List<YamlMapping> flows =
        root.getMappings("flows", 1, "share", "mode", "topics", "sku-keys", "steps");
    double totalWeight = flows.stream().mapToDouble(WorkloadParser::getWeight).sum();
    return flows.stream()
        .map(flow -> parseFlow(flow, getWeight(flow) / totalWeight, topicSets))
        .toList();
  }

  private static double getWeight(YamlMapping flow) {
    double weight = flow.getDouble("share", 1, 0, MAX_WEIGHT);
    if (weight == 0) {
      throw flow.createError("share", "must be above 0");
    }
    return weight;
  }

  private static Flow parseFlow(YamlMapping flow, double share, List<TopicSet> topicSets) {
    List<String> topicSetNames = topicSets.stream().map(TopicSet::name).toList();
    int topicSetIndex = flow.getChoiceIndex("topics", 0, topicSetNames);
    Mode mode = flow.getEnum("mode", List.of(Mode.values()));
    List<Step> steps = new ArrayList<>();
    for (YamlMapping mapping :
        flow.getMappings("steps", 1, "type", "gap", "count", "delay", "delay-topics")) {
      Step step = parseStep(mapping, topicSetIndex, topicSetNames);
      if (mode == Mode.PIPELINED
          && (step.type() == StepType.TRANSACTION || step.type() == StepType.CANCEL)) {
        throw mapping.createError("type", "a pipelined flow has only event and delayed steps");
      }
      if (step.type() == StepType.CANCEL && steps.stream().noneMatch(Step::hasDelayedMessage)) {
        throw mapping.createError("type", "cancel needs an earlier step with a delay");
      }
      steps.addAll(Collections.nCopies(mapping.getInt("count", 1, 1, 1_000), step));
    }
    return new Flow(share, mode, topicSetIndex, parseSkuKeys(flow, topicSets), List.copyOf(steps));
  }

  private static Step parseStep(YamlMapping step, int topicSetIndex, List<String> topicSetNames) {
    step.requireKeys("type");
    StepType type = step.getEnum("type", List.of(StepType.values()));
    Duration delay = Duration.ZERO;
    if (type == StepType.DELAYED || step.hasKey("delay") || step.hasKey("delay-topics")) {
      if (type != StepType.DELAYED && type != StepType.TRANSACTION) {
        throw step.createError("type", "only delayed and transaction steps have a delay");
      }
      step.requireKeys("delay");
      delay = step.getPositiveDuration("delay", Duration.ZERO);
    }
    return new Step(
        type,
        step.getDuration("gap", Duration.ZERO),
        delay,
        step.getChoiceIndex("delay-topics", topicSetIndex, topicSetNames));
  }

  private static @Nullable SkuKeys parseSkuKeys(YamlMapping flow, List<TopicSet> topicSets) {
    if (!flow.hasKey("sku-keys")) {
      return null;
    }
    YamlMapping keys = flow.getMapping("sku-keys", "count", "skew");
    keys.requireKeys("count");
    long topicCount = topicSets.stream().mapToLong(TopicSet::topicCount).sum();
    return new SkuKeys(
        keys.getInt("count", 1, 1, (int) (MAX_SKU_PAIRS / topicCount)),
        keys.getDouble("skew", 0, 0, MAX_SKEW));
  }

  private static List<ConsumerGroupSpec> parseConsumerGroups(YamlMapping root) {
    Set<String> names = new HashSet<>();
    List<ConsumerGroupSpec> groups = new ArrayList<>();
    for (YamlMapping group :
        root.getMappings(
            "consumer-groups",
            1,
            "name",
            "members",
            "handler-time",
            "order-handler-time",
            "failure-rate",
            "offline")) {
      double failureRate = group.getDouble("failure-rate", 0, 0, 1);
      if (failureRate == 1) {
        throw group.createError("failure-rate", "must be below 1, or no message is ever handled");
      }
      groups.add(
          new ConsumerGroupSpec(
              getUniqueName(group, names),
              group.getInt("members", 1, 1, Workload.MAX_MEMBER_COUNT),
              group.getDuration("handler-time", Duration.ZERO),
              group.getDuration("order-handler-time", Duration.ZERO),
              failureRate,
              parseOfflinePeriods(group)));
    }
    return List.copyOf(groups);
  }

  private static List<OfflinePeriod> parseOfflinePeriods(YamlMapping group) {
    List<OfflinePeriod> periods = new ArrayList<>();
    Duration previousEnd = Duration.ZERO;
    for (YamlMapping period : group.getMappings("offline", 0, "at", "duration")) {
      period.requireKeys("at", "duration");
      Duration start = period.getDuration("at", Duration.ZERO);
      if (start.compareTo(previousEnd) < 0) {
        throw period.createError("at", "must not be before the end of the previous period");
      }
      Duration duration = period.getDuration("duration", Duration.ZERO);
      periods.add(new OfflinePeriod(start, duration));
      previousEnd = start.plus(duration);
    }
    return List.copyOf(periods);
  }

  private static Thresholds parseThresholds(YamlMapping root) {
    YamlMapping thresholds =
        root.getMapping(
            "thresholds",
            "send-ack-p99",
            "send-ack-p999",
            "delivery-p99",
            "scope",
            "burst-lateness",
            "resolution-time");
    return new Thresholds(
        thresholds.getDuration("send-ack-p99", Duration.ofMillis(20)),
        thresholds.getDuration("send-ack-p999", Duration.ofMillis(100)),
        thresholds.getDuration("delivery-p99", Duration.ofMillis(50)),
        thresholds.getEnum("scope", List.of(Thresholds.Scope.values())),
        thresholds.getDuration("burst-lateness", Duration.ofSeconds(5)),
        thresholds.getDuration("resolution-time", Duration.ofSeconds(5)));
  }

  private static String getUniqueName(YamlMapping mapping, Set<String> usedNames) {
    String name =
        mapping.getValue(
            "name",
            text -> {
              Limits.checkLimit("the length", text.length(), MAX_NAME_LENGTH, "characters");
              Limits.checkName("the", text);
              return text;
            });
    if (!usedNames.add(name.toLowerCase(Locale.ROOT))) {
      throw mapping.createError("name", "'" + name + "' is already used");
    }
    return name;
  }
}
