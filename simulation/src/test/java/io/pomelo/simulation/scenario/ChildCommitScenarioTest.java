package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.consumer.ResolvePullRequest.ConsumerKind;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Delivery;
import io.pomelo.simulation.scenario.ScriptedRemotingClient.Subscriber;
import io.pomelo.simulation.stock.RemotingChannel.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A commit in a split's parent advances the child only past messages that the client has handled.
 * The system property {@code scenario.seeds} sets the number of seeds.
 */
class ChildCommitScenarioTest {
  private static final int MESSAGE_COUNT = 24;
  private static final int PARENT = 0;
  private static final int CHILD = 1;
  private static final int MASTER = 0;
  private static final int FOLLOWER = 1;

  private final BitSet handledNumbers = new BitSet();
  private RemotingTopic topic;
  private Subscriber subscriber;

  /** Models a member's state in the parent. Queries and commits go to the master. */
  private final class Member {
    final List<ScriptedRemotingClient> connections = new ArrayList<>();
    final ArrayDeque<Delivery> buffer = new ArrayDeque<>();

    /** The client keeps the suggested node of a queue that it has lost. */
    int pullNodeIndex;

    long pullOffset;

    Member(String clientId, int pullNodeIndex) {
      this.pullNodeIndex = pullNodeIndex;
      for (int nodeIndex : List.of(MASTER, FOLLOWER)) {
        connections.add(topic.connectToNode(0, nodeIndex));
        connections.getLast().sendHeartbeat(clientId, "CLUSTERING", List.of(subscriber));
      }
    }

    void acquireParent() {
      buffer.clear();
      pullOffset = queryOffset(RequestCode.QUERY_CONSUMER_OFFSET, PARENT);
    }

    long queryOffset(RequestCode code, int queueNumber) {
      return connections.get(MASTER).queryOffset(code, subscriber, queueNumber);
    }

    void pullMessages(int maxCount) {
      Response response =
          connections.get(pullNodeIndex).pullMessages(subscriber, PARENT, pullOffset, maxCount);
      buffer.addAll(ScriptedRemotingClient.listDeliveries(response));
      pullOffset = response.getLong("nextBeginOffset");
    }

    void handleMessages(int maxCount) {
      for (int count = 0; count < maxCount && !buffer.isEmpty(); count++) {
        handledNumbers.set(buffer.remove().number());
      }
    }

    /** A follower gets the offset with each pull. */
    void commitOffset(int nodeIndex) {
      connections
          .get(nodeIndex)
          .commitOffset(subscriber, PARENT, buffer.isEmpty() ? pullOffset : buffer.peek().offset());
    }

    void finishParent() {
      while (pullOffset < queryOffset(RequestCode.GET_MAX_OFFSET, PARENT)) {
        pullMessages(MESSAGE_COUNT);
      }
      handleMessages(Integer.MAX_VALUE);
      commitOffset(pullNodeIndex);
    }
  }

  @Test
  void memberThatRegainsAFinishedParentSkipsNothingInTheChild() {
    regainFinishedParent(MASTER);
  }

  @Test
  void followerThatMissesTheOffsetQuerySkipsNothingInTheChild() {
    regainFinishedParent(FOLLOWER);
  }

  @Test
  void seekToTheEndOfTheParentSkipsNothingInTheChild() {
    Member member = bufferBacklogAndSplit(ConsumerKind.LITE_PULL, MASTER);

    member.queryOffset(RequestCode.GET_MIN_OFFSET, PARENT);
    member.buffer.clear();
    member.commitOffset(MASTER);

    assertChildSkipsNothing(member);
  }

  @Test
  void childRepeatsNothingThatAMemberHasHandledFromItsBuffer() {
    for (int nodeIndex : List.of(MASTER, FOLLOWER)) {
      Member member = bufferBacklogAndSplit(ConsumerKind.PUSH, nodeIndex);
      for (int offset = 8; offset <= MESSAGE_COUNT; offset += 8) {
        member.pullMessages(1);
        member.handleMessages(8);
        member.commitOffset(nodeIndex);

        assertThat(member.queryOffset(RequestCode.QUERY_CONSUMER_OFFSET, CHILD)).isEqualTo(offset);
      }
    }
  }

  @Test
  void randomHandoversOfTheParentSkipNothingInTheChild() {
    LongStream.rangeClosed(1, Long.getLong("scenario.seeds", 12)).forEach(this::runHandovers);
  }

  private void runHandovers(long seed) {
    startTopic(seed, ConsumerKind.PUSH);
    SeededRandom random = topic.scenario.kernel.getRandom();
    List<Member> members =
        List.of(new Member("first", random.nextInt(2)), new Member("second", random.nextInt(2)));
    int splitRound = random.nextInt(2);
    for (int round = 0; round < 6; round++) {
      Member owner = members.get(round % 2);
      owner.acquireParent();
      for (int step = random.nextInt(1, 6); step > 0; step--) {
        if (random.nextBoolean(0.2)) {
          owner.pullNodeIndex = random.nextInt(2);
        }
        owner.pullMessages(random.nextInt(1, 2 * MESSAGE_COUNT));
        owner.handleMessages((int) random.nextLogUniform(1, MESSAGE_COUNT) - 1);
        owner.commitOffset(random.nextInt(2));
      }
      if (round == splitRound) {
        topic.raiseQueueCount(2);
      } else if (round > splitRound && random.nextBoolean()) {
        owner.finishParent();
      }
    }
    members.getLast().finishParent();
    assertThat(listSkippedNumbers(members.getLast()))
        .as("skipped messages of seed %d", seed)
        .isEmpty();
  }

  private void regainFinishedParent(int pullNodeIndex) {
    Member member = bufferBacklogAndSplit(ConsumerKind.PUSH, pullNodeIndex);
    Member other = new Member("other", MASTER);
    other.acquireParent();
    other.finishParent();

    member.acquireParent();
    member.pullMessages(1);
    member.commitOffset(pullNodeIndex);

    assertThat(listSkippedNumbers(member)).as("skipped messages").isEmpty();
  }

  private void assertChildSkipsNothing(Member member) {
    assertThat(member.queryOffset(RequestCode.QUERY_CONSUMER_OFFSET, CHILD))
        .as("skipped messages of the child")
        .isZero();
  }

  private void startTopic(long seed, ConsumerKind kind) {
    handledNumbers.clear();
    topic = new RemotingTopic(seed, 1);
    subscriber = RemotingTopic.createSubscriber("shipping", kind);
    topic.connectToNode(0, MASTER).commitOffset(subscriber, PARENT, 0);
    topic.sendMessages(MESSAGE_COUNT);
  }

  private Member bufferBacklogAndSplit(ConsumerKind kind, int pullNodeIndex) {
    startTopic(1, kind);
    Member member = new Member("member", pullNodeIndex);
    member.acquireParent();
    member.pullMessages(MESSAGE_COUNT);
    assertThat(member.buffer).hasSize(MESSAGE_COUNT);
    topic.raiseQueueCount(2);
    return member;
  }

  /** Reads the child from the group's offset. The parent must be finished. */
  private List<Integer> listSkippedNumbers(Member member) {
    long offset = member.queryOffset(RequestCode.QUERY_CONSUMER_OFFSET, CHILD);
    while (offset < MESSAGE_COUNT) {
      Response response =
          member.connections.get(MASTER).pullMessages(subscriber, CHILD, offset, MESSAGE_COUNT);
      ScriptedRemotingClient.listDeliveries(response)
          .forEach(delivery -> handledNumbers.set(delivery.number()));
      offset = response.getLong("nextBeginOffset");
    }
    return IntStream.range(0, MESSAGE_COUNT)
        .filter(number -> !handledNumbers.get(number))
        .boxed()
        .toList();
  }
}
