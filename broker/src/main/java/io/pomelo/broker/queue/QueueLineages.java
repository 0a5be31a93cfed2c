package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the queue of a record that names a split one. A <i>lineage</i> is a queue with all that
 * splits in this group have made of it. A queue that a move brings here starts a new lineage, so
 * the timers that its keys have left here earlier do not reach it. A member that is
 * <i>redirected</i> passes its records on to the queues that it is merged into.
 */
final class QueueLineages {
  private static final String SECTION = "queue-lineages";
  private static final long NOT_CLOSED = Long.MAX_VALUE;

  /** A queue of a lineage. It outlives the queue, which records in the log still name. */
  static final class Member implements Encodable {
    private final Lineage lineage;
    private final int queueId;

    /** A record with another key was sent by a queue selector, and stays in this queue. */
    private final HashRange firstRange;

    private final long openedPosition;

    /** The member from which it was split; null for the first of its lineage. */
    private @Nullable Member parent;

    private HashRange range;
    private long closedPosition = NOT_CLOSED;
    private @Nullable Redirection redirection;

    private Member(Lineage lineage, int queueId, HashRange firstRange, long openedPosition) {
      this.lineage = lineage;
      this.queueId = queueId;
      this.firstRange = firstRange;
      this.openedPosition = openedPosition;
      range = firstRange;
    }

    /** Returns the member that has the key now, or null if it has left this group. */
    @Nullable Member findOwner(long keyHash) {
      long routingHash = KeyHash.getRoutingHash(keyHash);

      if (keyHash == KeyHash.NO_KEY || !firstRange.contains(routingHash)) {
        return isOpen() ? this : null;
      }
      return isOpen() && range.contains(routingHash) ? this : lineage.findOpenMember(routingHash);
    }

    int getQueueId() {
      return queueId;
    }

    boolean isClosed() {
      return closedPosition != NOT_CLOSED;
    }

    @Nullable Redirection getRedirection() {
      return redirection;
    }

    /** A redirected member keeps its keys after its queue is removed. */
    private boolean isOpen() {
      return closedPosition == NOT_CLOSED || redirection != null;
    }

    /** Returns the members whose records can belong to this one: itself, and its ancestors. */
    List<Integer> listAncestorIds() {
      List<Integer> queueIds = new ArrayList<>();
      for (Member member = this; member != null; member = member.parent) {
        queueIds.add(member.queueId);
      }
      return List.copyOf(queueIds.reversed());
    }

    long getRootOpenedPosition() {
      return lineage.members.getFirst().openedPosition;
    }

    /** Returns the id of the lineage's first queue. */
    int getRootQueueId() {
      return lineage.members.getFirst().queueId;
    }

    /** Returns the lineage's topic, or null if none of its keys has a queue in this group. */
    @Nullable TopicMetadata findTopic(QueueTable queues) {
      for (Member member : lineage.openMembersByStart.values()) {
        TopicMetadata topic =
            member.redirection == null
                ? queues.findTopic(member.queueId)
                : member.redirection.findTopic(queues);
        if (topic != null) {
          return topic;
        }
      }
      return null;
    }

    @Override
    public void encode(ByteBuf target) {
      firstRange.encode(target.writeInt(queueId));
      range.encode(target.writeLong(openedPosition));
      target.writeLong(closedPosition).writeBoolean(redirection != null);
      if (redirection != null) {
        redirection.encode(target);
      }
    }
  }

  private static final class Lineage {
    /** In the order of their opening. */
    final List<Member> members = new ArrayList<>();

    final NavigableMap<Long, Member> openMembersByStart = new TreeMap<>();

    @Nullable Member findOpenMember(long routingHash) {
      Map.Entry<Long, Member> floor = openMembersByStart.floorEntry(routingHash);
      return floor != null && floor.getValue().range.contains(routingHash)
          ? floor.getValue()
          : null;
    }

    void addIfOpen(Member member) {
      if (member.isOpen()) {
        openMembersByStart.put(member.range.start(), member);
      }
    }

    /** In a group that has skipped versions, a child may have taken the member's start. */
    void removeOpenMember(Member member) {
      openMembersByStart.remove(member.range.start(), member);
    }

    boolean isClosedBefore(long position) {
      return members.stream().allMatch(member -> member.closedPosition < position);
    }
  }

  private final List<Lineage> lineages = new ArrayList<>();
  private final Int2ObjectHashMap<List<Member>> membersByQueueId = new Int2ObjectHashMap<>();

  /** Saves the records of all other queues the lookup. */
  private final BitSet rowsWithMembers = new BitSet();

  private long memberCount;
  private boolean hasRedirections;

  QueueLineages(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      lineages.addAll(Wire.readList(section, this::decodeLineage));
    }
  }

  boolean isEmpty() {
    return lineages.isEmpty();
  }

  long getMemberCount() {
    return memberCount;
  }

  /** Returns null unless {@code queueId} named a member of a lineage at a log position. */
  @Nullable Member findMember(int queueId, long position) {
    List<Member> members = findMembers(queueId);
    for (int index = 0; members != null && index < members.size(); index++) {
      Member member = members.get(index);
      if (position >= member.openedPosition && position < member.closedPosition) {
        return member;
      }
    }
    return null;
  }

  /** Returns the newest member with {@code queueId}, which may be closed, or null. */
  @Nullable Member findLastMember(int queueId) {
    List<Member> members = findMembers(queueId);
    return members == null ? null : members.getLast();
  }

  private @Nullable List<Member> findMembers(int queueId) {
    return rowsWithMembers.get(QueueIds.getRow(queueId)) ? membersByQueueId.get(queueId) : null;
  }

  /** Records, during the apply of the command at {@code position}, a split of an existing queue. */
  void addSplit(QueueSplit split, long parentOpenedPosition, long position) {
    Member parent = getOrAddMember(split.parent(), parentOpenedPosition, position);
    Lineage lineage = parent.lineage;
    lineage.removeOpenMember(parent);
    parent.range = split.keptRange();
    lineage.addIfOpen(parent);
    for (QueueMetadata child : split.children()) {
      Member member = new Member(lineage, child.queueId(), child.hashRange(), position);
      member.parent = parent;
      member.redirection = parent.redirection;
      addMember(member);
    }
  }

  /**
   * Sets or replaces, during the apply of the command at {@code position}, a queue's redirection.
   */
  void redirectQueue(
      QueueMetadata queue, long openedPosition, long position, Redirection redirection) {
    Member member = getOrAddMember(queue, openedPosition, position);
    member.redirection = redirection;
    hasRedirections = true;
  }

  boolean hasRedirections() {
    return hasRedirections;
  }

  /** Returns the members whose records may have been redirected to one of {@code targetIds}. */
  List<Member> listRedirectedMembers(List<Integer> targetIds) {
    return !hasRedirections
        ? List.of()
        : lineages.stream()
            .flatMap(lineage -> lineage.openMembersByStart.values().stream())
            .filter(
                member ->
                    member.redirection != null
                        && member.redirection.targets().stream()
                            .anyMatch(target -> targetIds.contains(target.queueId())))
            .toList();
  }

  private Member getOrAddMember(QueueMetadata queue, long openedPosition, long position) {
    Member member = findMember(queue.queueId(), position);
    if (member == null) {
      lineages.add(new Lineage());
      member = new Member(lineages.getLast(), queue.queueId(), queue.hashRange(), openedPosition);
      addMember(member);
    }
    return member;
  }

  /** Records that the command at {@code position} removes a queue from this group. */
  void closeQueue(int queueId, long position) {
    Member member = findMember(queueId, position);
    if (member != null) {
      member.closedPosition = position;
      if (member.redirection == null) {
        member.lineage.removeOpenMember(member);
      } else {
        member.redirection = member.redirection.toComplete();
      }
    }
  }

  /**
   * Forgets the lineages without a key in this group whose last queue was removed below {@code
   * position}.
   */
  void removeClosedLineages(long position, QueueTable queues) {
    if (lineages.removeIf(
        lineage ->
            lineage.members.getFirst().findTopic(queues) == null
                && lineage.isClosedBefore(position))) {
      hasRedirections = false;
      membersByQueueId.clear();
      membersByQueueId.compact();
      rowsWithMembers.clear();
      memberCount = 0;
      lineages.forEach(lineage -> lineage.members.forEach(this::indexMember));
    }
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (!lineages.isEmpty()) {
      ByteBuf section = Unpooled.buffer();
      Wire.writeList(
          section, lineages, (target, lineage) -> Wire.writeList(target, lineage.members));
      builder.addSection(SECTION, section);
    }
  }

  private Lineage decodeLineage(ByteBuf source) {
    Lineage lineage = new Lineage();
    NavigableMap<Long, Member> membersByFirstStart = new TreeMap<>();
    for (int count = Wire.readCount(source); count > 0; count--) {
      Member member =
          new Member(lineage, source.readInt(), HashRange.decode(source), source.readLong());
      HashRange range = HashRange.decode(source);
      member.range = range.equals(member.firstRange) ? member.firstRange : range;
      member.closedPosition = source.readLong();
      member.redirection = source.readBoolean() ? Redirection.decode(source) : null;
      member.parent = findParent(membersByFirstStart, member.firstRange.start());
      membersByFirstStart.put(member.firstRange.start(), member);
      addMember(member);
    }
    return lineage;
  }

  /** Returns the newest member whose first range has {@code routingHash}. Those ranges nest. */
  private static @Nullable Member findParent(
      NavigableMap<Long, Member> membersByFirstStart, long routingHash) {
    Map.Entry<Long, Member> floor = membersByFirstStart.floorEntry(routingHash);
    Member member = floor == null ? null : floor.getValue();
    while (member != null && !member.firstRange.contains(routingHash)) {
      member = member.parent;
    }
    return member;
  }

  private void addMember(Member member) {
    member.lineage.members.add(member);
    member.lineage.addIfOpen(member);
    indexMember(member);
  }

  private void indexMember(Member member) {
    membersByQueueId.computeIfAbsent(member.queueId, _ -> new ArrayList<>(1)).add(member);
    rowsWithMembers.set(QueueIds.getRow(member.queueId));
    memberCount++;
    hasRedirections |= member.redirection != null;
  }
}
