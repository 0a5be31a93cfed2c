package io.pomelo.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.PeerMessage;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;

/** Starts each test with a three-node group that has committed commands, and stays under load. */
abstract class ThreeNodeTestBase {
  GroupFixture fixture;
  SimulatedGroup<CheckedMachine> group;
  SimulatedNode<CheckedMachine> leader;
  SimulatedNode<CheckedMachine> follower;
  SimulatedNode<CheckedMachine> otherFollower;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pomelo.seedCount", 20));
  }

  @BeforeEach
  void startDefaultGroup() {
    startGroup(1);
  }

  void startGroup(long seed) {
    fixture = new GroupFixture(seed, 3);
    group = fixture.group;
    assignRoles();
  }

  void assignRoles() {
    fixture.assertConvergence();
    leader = group.awaitLeader();
    follower = group.getOtherNodes(leader).get(0);
    otherFollower = group.getOtherNodes(leader).get(1);
  }

  long proposeText(String text) {
    return leader.getReplica().getLog().propose(1, Unpooled.copiedBuffer(text, UTF_8));
  }

  static ByteBuf encodeMessage(
      UUID clusterId, SimulatedNode<CheckedMachine> sender, long term, PeerMessage body) {
    ByteBuf message = Unpooled.buffer();
    new MessageHeader(
            body.getType(),
            clusterId,
            sender.getNodeId(),
            sender.getVoter().directoryId(),
            MessageHeader.NOT_RESTORED,
            term)
        .encode(message);
    body.encode(message);
    return message;
  }

  /** Runs until the leader has deleted its log up to and including {@code position}. */
  void awaitDeletion(long position) {
    group.runUntil(
        "the log prefix is deleted", 30_000, () -> leader.getStatus().startPosition() > position);
  }

  /** Returns a live list of the messages of type {@code type} that are sent from now on. */
  <T extends PeerMessage> List<T> recordMessages(Class<T> type) {
    List<T> messages = new ArrayList<>();
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> {
              if (type.isInstance(message)) {
                messages.add(type.cast(message));
              }
              return true;
            });
    return messages;
  }

  /** Runs {@code operation}, and then the group until the operation's callback has a result. */
  boolean awaitResult(Consumer<ReplicatedLog.ConfirmationCallback> operation) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    operation.accept(result::complete);
    group.runUntil("the callback has run", 2000, result::isDone);
    return result.join();
  }

  boolean transferLeadership(int targetId) {
    return awaitResult(
        callback -> group.awaitLeader().getReplica().transferLeadership(targetId, callback));
  }
}
