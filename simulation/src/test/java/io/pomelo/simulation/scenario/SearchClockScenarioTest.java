package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.protocol.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Searches by time for the messages of a producer whose clock is wrong. */
class SearchClockScenarioTest {
  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);

  @Test
  @ExpectedFailure(bug = "find-omits-message-of-wrong-clock", message = "results in the time range")
  void messageIsInTheRangeOfItsOwnTime() {
    topic.sender.machine.getClock().stepWallTime(15_000);
    topic.sendBodies(List.of("ahead"));
    scenario.runForMs(30_000);
    MessageQuery query = MessageQuery.ALL.withTopic("scripted");
    long timeMs = findMessages(query).getFirst().getTimeMs();

    assertThat(findMessages(query.withTimeRange(timeMs, timeMs + 1)))
        .as("results in the time range")
        .hasSize(1);
  }

  private List<MessageDetails> findMessages(MessageQuery query) {
    return scenario.awaitResult(
        topic.sender.client.newAdminClient().getMessages().findMessages(query).readPageAsync(10));
  }
}
