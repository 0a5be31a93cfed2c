package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.simulation.cluster.Machine;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches by time for the messages of a producer whose clock is wrong. */
class SearchClockScenarioTest {
  private static final MessageQuery QUERY = MessageQuery.ALL.withTopic(SplitTopic.NAME);
  private static final String BODY = "skewed";

  @ParameterizedTest
  @ValueSource(longs = {15_000, 86_400_000, -300_000})
  void messageIsInTheRangeOfItsOwnTime(long clockErrorMs) {
    SplitTopic split = new SplitTopic(1);
    long timeMs = sendSkewedMessage(split, clockErrorMs);

    assertMessageIsInRange(split, timeMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {15_000, -300_000})
  void movedMessageIsInTheRangeOfItsOwnTime(long clockErrorMs) {
    SplitTopic split = new SplitTopic(2);
    long timeMs = sendSkewedMessage(split, clockErrorMs);

    split.splitOrMove(/* isMove= */ true);

    assertMessageIsInRange(split, timeMs);
  }

  @Test
  void messageIsInTheRangeOfItsOwnTimeAfterASplitAndARestart() {
    SplitTopic split = new SplitTopic(1);
    long timeMs = sendSkewedMessage(split, 15_000);

    // A change of the metadata causes a checkpoint.
    split.raiseQueueCount(2);
    split.scenario.runForMs(10_000);
    split.scenario.cluster.getMachines().forEach(Machine::killProcess);
    split.scenario.awaitRecovery();

    assertMessageIsInRange(split, timeMs);
  }

  @Test
  @ExpectedFailure(bug = "find-omits-message-of-wrong-clock", message = "results in the time range")
  void messageOfFormatVersion4IsInTheRangeOfItsOwnTime() {
    SplitTopic split = new SplitTopic(Scenario.startAtFormatVersion(FormatVersion.V4));

    assertMessageIsInRange(split, sendSkewedMessage(split, 15_000));
  }

  /** Returns the message's own time. The messages before it fill several spans of the timeline. */
  private static long sendSkewedMessage(SplitTopic split, long clockErrorMs) {
    split.createSubscription();
    Collections.nCopies(3, "x".repeat(20_000)).forEach(split::sendBodies);
    split.topic.sender.machine.getClock().stepWallTime(clockErrorMs);
    split.sendBodies(BODY);
    split.scenario.runForMs(30_000);
    return findMessages(split, QUERY).stream()
        .filter(message -> message.body().length == BODY.length())
        .findFirst()
        .orElseThrow()
        .getTimeMs();
  }

  private static void assertMessageIsInRange(SplitTopic split, long timeMs) {
    assertThat(findMessages(split, QUERY.withTimeRange(timeMs, timeMs + 1)))
        .as("results in the time range")
        .hasSize(1);
  }

  private static List<MessageDetails> findMessages(SplitTopic split, MessageQuery query) {
    return split.scenario.awaitResult(
        split.admin.getMessages().findMessages(query).readPageAsync(10));
  }
}
