package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.SubscriptionChanges;
import io.pomelo.protocol.inspection.SubscriptionChanges.UnconfirmedGroup;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The history of each subscription, and of recently deleted ones, in the order of their changes.
 * Other broker groups copy it until the metadata has the subscriptions. It is replicated, and empty
 * below format version V2.
 */
public final class SubscriptionRegistry {
  /**
   * The use time of a subscription that predates format version V2, or was inherited without one.
   */
  public static final long UNKNOWN_USE_MS = 1;

  /**
   * Bounds memory. A forgotten deletion can only bring back a subscription that another group still
   * has.
   */
  public static final int MAX_DELETIONS = 1024;

  private static final String SECTION_NAME = "subscription-histories";
  private static final String PROVISIONAL_SECTION_NAME = "provisional-starts";

  /**
   * A history, and what only this group needs to know.
   *
   * @param startPosition the visible position below which the subscription has skipped messages by
   *     starting at the latest; 0 if it has not, or if it was reset or confirmed since
   * @param conditionChangedMs when the members' SQL condition last changed, or 0. Only a leader of
   *     version 0.2 uses it
   */
  public record Entry(
      long sequence, SubscriptionHistory history, long startPosition, long conditionChangedMs)
      implements Encodable {
    static Entry decode(ByteBuf source) {
      return new Entry(
          source.readLong(),
          SubscriptionHistory.decode(source),
          source.readLong(),
          source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      history.encode(target.writeLong(sequence));
      target.writeLong(startPosition).writeLong(conditionChangedMs);
    }
  }

  private final BrokerContext context;
  private final Map<SubscriptionId, Entry> entriesById = new HashMap<>();
  private final NavigableMap<Long, Entry> entriesBySequence = new TreeMap<>();

  /**
   * In the same order in all groups, so that they forget the same deletions and stop exchanging
   * them.
   */
  private final NavigableSet<SubscriptionHistory> deletions =
      new TreeSet<>(
          Comparator.comparingLong(SubscriptionHistory::deletedMs)
              .thenComparingInt(history -> history.id().topicId())
              .thenComparing(history -> history.id().consumerGroup()));

  private long lastSequence;

  /** The subscriptions that are granted no queue yet; see {@code LegacyCopier}. */
  private final Set<SubscriptionId> provisionalIds = new LinkedHashSet<>();

  SubscriptionRegistry(BrokerContext context, Checkpoint checkpoint) {
    this.context = context;
    ByteBuf section = checkpoint.getSection(SECTION_NAME);
    if (section != null) {
      lastSequence = section.readLong();
      section.skipBytes(Long.BYTES); // Reserved.
      Wire.readList(section, Entry::decode).forEach(this::putEntry);
    }
    ByteBuf provisionalSection = checkpoint.getSection(PROVISIONAL_SECTION_NAME);
    if (provisionalSection != null) {
      provisionalIds.addAll(Wire.readList(provisionalSection, SubscriptionId::decode));
    }
  }

  public boolean isEnabled() {
    return context.log().getFormatVersion() >= FormatVersion.V2;
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    long sequence = lastSequence;
    List<Entry> entries = List.copyOf(entriesBySequence.values());
    builder.addSnapshotSection(
        SECTION_NAME, target -> Wire.writeList(target.writeLong(sequence).writeLong(0), entries));
    if (!provisionalIds.isEmpty()) {
      List<SubscriptionId> ids = List.copyOf(provisionalIds);
      builder.addSnapshotSection(PROVISIONAL_SECTION_NAME, target -> Wire.writeList(target, ids));
    }
  }

  /** Returns the mutable set of the subscriptions whose start awaits its confirmation. */
  public Set<SubscriptionId> getProvisionalIds() {
    return provisionalIds;
  }

  /** Returns an entry with an empty history if nothing is known. */
  public Entry getEntry(SubscriptionId id) {
    Entry entry = entriesById.get(id);
    return entry == null ? new Entry(0, SubscriptionHistory.createEmpty(id), 0, 0) : entry;
  }

  public SubscriptionChanges listChanges(
      long afterSequence,
      long metadataVersion,
      List<UnconfirmedGroup> unconfirmedGroups,
      long timeMs) {
    List<Entry> entries =
        entriesBySequence.tailMap(afterSequence, false).values().stream()
            .limit(SubscriptionChanges.MAX_HISTORIES)
            .toList();
    return new SubscriptionChanges(
        context.log().isLeader() ? context.log().getLeaderId() : -1,
        metadataVersion,
        entries.size() < SubscriptionChanges.MAX_HISTORIES
            ? lastSequence
            : entries.getLast().sequence(),
        entries.stream().map(Entry::history).toList(),
        unconfirmedGroups,
        timeMs);
  }

  /** Returns whether {@code history} is that of a deletion which would be forgotten at once. */
  public boolean isTooOld(SubscriptionHistory history) {
    return !history.isLive()
        && deletions.size() == MAX_DELETIONS
        && deletions.floor(history) == null;
  }

  void recordCreation(SubscriptionId id, Start start) {
    SubscriptionHistory used = getEntry(id).history().withUse(getTimeMs());
    putHistory(
        used.withStart(start, used.usedMs()),
        start == Start.LATEST ? context.dispatcher().getCommandPosition() : 0);
  }

  /** Records a subscription whose creation this group has not seen. */
  void recordExistence(SubscriptionId id) {
    putHistory(getEntry(id).history().withUse(UNKNOWN_USE_MS), 0);
  }

  void recordUse(SubscriptionId id) {
    Entry entry = getEntry(id);
    putHistory(entry.history().withUse(getTimeMs()), entry.startPosition());
  }

  public void recordDeletion(SubscriptionId id) {
    putHistory(getEntry(id).history().withDeletion(getTimeMs()), 0);
  }

  public void recordReset(SubscriptionId id) {
    putHistory(getEntry(id).history(), 0);
  }

  void recordConditionChange(SubscriptionId id) {
    Entry entry = getEntry(id);
    if (isEnabled()) {
      putEntry(new Entry(entry.sequence(), entry.history(), entry.startPosition(), getTimeMs()));
    }
  }

  public void putHistory(SubscriptionHistory history, long startPosition) {
    if (isEnabled()) {
      Entry previous = getEntry(history.id());
      long sequence = history.equals(previous.history()) ? previous.sequence() : ++lastSequence;
      putEntry(new Entry(sequence, history, startPosition, previous.conditionChangedMs()));
    }
  }

  /**
   * Numbers all entries above {@code unusedId} after a restore, because another group may still ask
   * for the changes after a sequence of the lost history.
   */
  public void renumberEntries(long unusedId) {
    if (context.log().getFormatVersion() < FormatVersion.V3) {
      return;
    }
    lastSequence = Math.max(lastSequence, unusedId);
    for (Entry entry : List.copyOf(entriesBySequence.values())) {
      putEntry(
          new Entry(
              ++lastSequence, entry.history(), entry.startPosition(), entry.conditionChangedMs()));
    }
  }

  void removeTopic(int topicId) {
    provisionalIds.removeIf(id -> id.topicId() == topicId);
    entriesById.keySet().stream()
        .filter(id -> id.topicId() == topicId)
        .toList()
        .forEach(this::removeEntry);
  }

  private long getTimeMs() {
    return context.dispatcher().getCommandTimestampMs();
  }

  private void putEntry(Entry entry) {
    removeEntry(entry.history().id());
    entriesById.put(entry.history().id(), entry);
    entriesBySequence.put(entry.sequence(), entry);
    if (!entry.history().isLive()) {
      deletions.add(entry.history());
      if (deletions.size() > MAX_DELETIONS) {
        removeEntry(deletions.first().id());
      }
    }
  }

  private void removeEntry(SubscriptionId id) {
    Entry entry = entriesById.remove(id);
    if (entry != null) {
      entriesBySequence.remove(entry.sequence());
      deletions.remove(entry.history());
    }
  }
}
