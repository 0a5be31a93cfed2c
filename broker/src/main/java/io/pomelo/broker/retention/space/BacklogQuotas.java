package io.pomelo.broker.retention.space;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.retention.policy.QuotaViolation;
import io.pomelo.broker.retention.policy.ReplaySize;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The topics whose sends are refused. The leader measures backlogs against its own disk budget and
 * replicates the result, so apply depends on neither.
 */
public final class BacklogQuotas implements BrokerComponent {
  private static final String SECTION = "quota-violations";
  private static final String REPLAY_SECTION = "replay-sizes";

  private final BrokerContext context;
  private final Map<Integer, QuotaViolation> violationsByTopicId = new TreeMap<>();
  private final Int2ObjectHashMap<String> messagesByTopicId = new Int2ObjectHashMap<>();
  private List<ReplaySize> replaySizes = List.of();

  public BacklogQuotas(BrokerContext context, Checkpoint checkpoint) {
    this.context = context;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      replaceViolations(section);
    }
    context
        .dispatcher()
        .registerCommandHandler(
            CommandType.SET_QUOTA_VIOLATIONS,
            command -> {
              replaceViolations(command.body());
              return true;
            });
    ByteBuf replaySection = checkpoint.getSection(REPLAY_SECTION);
    if (replaySection != null) {
      replaySizes = Wire.readList(replaySection, ReplaySize::decode);
    }
    context
        .dispatcher()
        .registerCommandHandler(
            CommandType.SET_REPLAY_SIZES,
            command -> {
              replaySizes = Wire.readList(command.body(), ReplaySize::decode);
              return true;
            });
  }

  /** Returns what a new leader cannot measure, because it has not seen the replays begin. */
  public List<ReplaySize> getReplaySizes() {
    return replaySizes;
  }

  /** Returns the command's position. */
  public long proposeReplaySizes(List<ReplaySize> sizes) {
    return context
        .proposer()
        .proposeCommand(CommandType.SET_REPLAY_SIZES, target -> Wire.writeList(target, sizes));
  }

  public boolean hasViolations() {
    return !messagesByTopicId.isEmpty();
  }

  /** Returns why sends to the topic are refused, or null if all are accepted. It is replicated. */
  public @Nullable String findRefusalMessage(int topicId) {
    return messagesByTopicId.get(topicId);
  }

  /** Returns whether the topic refuses even the messages that would become visible at once. */
  public boolean refusesAllSends(int topicId) {
    QuotaViolation violation = violationsByTopicId.get(topicId);
    return violation != null && !violation.concernsPendingMessages();
  }

  public boolean hasMinRetentionViolation() {
    return violationsByTopicId.values().stream()
        .anyMatch(violation -> violation.consumerGroup().equals(QuotaViolation.MIN_RETENTION));
  }

  public List<QuotaViolation> listPendingViolations() {
    return violationsByTopicId.values().stream()
        .filter(QuotaViolation::concernsPendingMessages)
        .toList();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    context.addSection(
        builder, SECTION, target -> Wire.writeList(target, violationsByTopicId.values()));
    if (!replaySizes.isEmpty()) {
      context.addSection(builder, REPLAY_SECTION, target -> Wire.writeList(target, replaySizes));
    }
  }

  public boolean isEquivalentTo(List<QuotaViolation> violations) {
    return violations.size() == violationsByTopicId.size()
        && violations.stream()
            .allMatch(
                violation ->
                    violation.isEquivalentTo(violationsByTopicId.get(violation.topicId())));
  }

  /** Proposes to replace all violations, and returns the command's position. */
  public long proposeViolations(List<QuotaViolation> violations) {
    return context
        .proposer()
        .proposeCommand(
            CommandType.SET_QUOTA_VIOLATIONS, target -> Wire.writeList(target, violations));
  }

  private void replaceViolations(ByteBuf source) {
    violationsByTopicId.clear();
    messagesByTopicId.clear();
    for (QuotaViolation violation : Wire.readList(source, QuotaViolation::decode)) {
      violationsByTopicId.put(violation.topicId(), violation);
      messagesByTopicId.put(violation.topicId(), violation.formatMessage());
    }
  }
}
