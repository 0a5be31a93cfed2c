package io.pomelo.raft.config;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a group. Every log entry carries one, and that of the last entry is in effect.
 *
 * @param voters the directories that elect leaders and commit entries
 * @param learnerIds nodes that copy the log, and become voters once they have caught up
 * @param replacement makes this a joint membership, in which a decision needs a majority of the
 *     voters before the replacement and a majority of those after it. From format version 5.
 */
public record Membership(
    List<Voter> voters, List<Integer> learnerIds, @Nullable Replacement replacement)
    implements Encodable {
  /** Starts the encoding of a joint membership. Any other starts with a positive voter count. */
  private static final int JOINT_MARKER = 0;

  /** Two voters, of which {@code newNodeId} succeeds {@code oldNodeId}. */
  public record Replacement(int oldNodeId, int newNodeId) {
    private static final int ENCODED_SIZE = 2 * Integer.BYTES;
  }

  public Membership {
    voters = List.copyOf(voters);
    learnerIds = List.copyOf(learnerIds);
    if (voters.isEmpty()) {
      throw new IllegalArgumentException("voters is empty: a group needs at least one voter");
    }
    List<Integer> nodeIds = listNodeIds(voters, learnerIds);
    if (Set.copyOf(nodeIds).size() != nodeIds.size()) {
      throw new IllegalArgumentException("node ids " + nodeIds + " contain a duplicate");
    }
    if (replacement != null
        && voters.stream()
                .map(Voter::nodeId)
                .filter(id -> id == replacement.oldNodeId() || id == replacement.newNodeId())
                .count()
            != 2) {
      throw new IllegalArgumentException(replacement + " does not name two of " + voters);
    }
  }

  /** Creates a membership that is not joint. */
  public Membership(List<Voter> voters, List<Integer> learnerIds) {
    this(voters, learnerIds, null);
  }

  /** Creates a membership without learners. */
  public Membership(List<Voter> voters) {
    this(voters, List.of());
  }

  /** Returns the node ids of the voters, followed by those of the learners. */
  public List<Integer> getNodeIds() {
    return listNodeIds(voters, learnerIds);
  }

  public List<Integer> getVoterIds() {
    return voters.stream().map(Voter::nodeId).toList();
  }

  public boolean isJoint() {
    return replacement != null;
  }

  /** Returns the highest value that a majority of the voters have reached, or both majorities. */
  public long computeMajorityValue(ToLongFunction<Voter> valueOfVoter) {
    return replacement == null
        ? computeMajorityValue(voters, valueOfVoter)
        : Math.min(
            computeMajorityValue(listVotersExcept(replacement.newNodeId()), valueOfVoter),
            computeMajorityValue(listVotersExcept(replacement.oldNodeId()), valueOfVoter));
  }

  private static long computeMajorityValue(List<Voter> voters, ToLongFunction<Voter> valueOfVoter) {
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueOfVoter.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  private List<Voter> listVotersExcept(int nodeId) {
    return voters.stream().filter(voter -> voter.nodeId() != nodeId).toList();
  }

  /** Returns the joint membership in which {@code successor} replaces voter {@code oldNodeId}. */
  public Membership beginReplacement(int oldNodeId, Voter successor) {
    Membership union = putVoter(successor);
    return new Membership(
        union.voters, union.learnerIds, new Replacement(oldNodeId, successor.nodeId()));
  }

  /** Returns the membership that follows this joint one. */
  public Membership completeReplacement() {
    return removeNode(Objects.requireNonNull(replacement).oldNodeId());
  }

  /** The result is not joint, as with {@link #putLearner} and {@link #putVoter}. */
  public Membership removeNode(int nodeId) {
    return new Membership(
        listVotersExcept(nodeId),
        learnerIds.stream().filter(learnerId -> learnerId != nodeId).toList());
  }

  /** Returns a membership in which {@code nodeId} is a learner, whatever it was before. */
  public Membership putLearner(int nodeId) {
    Membership others = removeNode(nodeId);
    return new Membership(others.voters, appendElement(others.learnerIds, nodeId));
  }

  /** Returns a membership in which the node of {@code voter} votes, whatever it did before. */
  public Membership putVoter(Voter voter) {
    Membership others = removeNode(voter.nodeId());
    return new Membership(appendElement(others.voters, voter), others.learnerIds);
  }

  @Override
  public void encode(ByteBuf target) {
    if (replacement != null) {
      target
          .writeByte(JOINT_MARKER)
          .writeInt(replacement.oldNodeId())
          .writeInt(replacement.newNodeId());
    }
    Wire.writeList(target, voters);
    Wire.writeList(target, learnerIds, ByteBuf::writeInt);
  }

  public static Membership decode(ByteBuf source) {
    Replacement replacement =
        readJointMarker(source) ? new Replacement(source.readInt(), source.readInt()) : null;
    try {
      return new Membership(
          Wire.readList(source, Voter::decode),
          Wire.readList(source, ByteBuf::readInt),
          replacement);
    } catch (IllegalArgumentException e) {
      throw new PomeloException(
          ErrorCode.MALFORMED_FRAME, "malformed membership: " + e.getMessage(), e);
    }
  }

  /** Moves the reader index past an encoded membership. */
  public static void skipEncoding(ByteBuf source) {
    if (readJointMarker(source)) {
      source.skipBytes(Replacement.ENCODED_SIZE);
    }
    source.skipBytes(Wire.readVarInt(source) * Voter.ENCODED_SIZE);
    source.skipBytes(Wire.readVarInt(source) * Integer.BYTES);
  }

  /** Consumes the marker of a joint membership, and returns false if there is none. */
  private static boolean readJointMarker(ByteBuf source) {
    boolean isJoint = source.isReadable() && source.getByte(source.readerIndex()) == JOINT_MARKER;
    source.skipBytes(isJoint ? 1 : 0);
    return isJoint;
  }

  private static List<Integer> listNodeIds(List<Voter> voters, List<Integer> learnerIds) {
    // No stream, because a follower decodes a membership for each entry.
    List<Integer> nodeIds = new ArrayList<>(voters.size() + learnerIds.size());
    for (Voter voter : voters) {
      nodeIds.add(voter.nodeId());
    }
    nodeIds.addAll(learnerIds);
    return Collections.unmodifiableList(nodeIds);
  }

  private static <T> List<T> appendElement(List<T> elements, T element) {
    return Stream.concat(elements.stream(), Stream.of(element)).toList();
  }
}
