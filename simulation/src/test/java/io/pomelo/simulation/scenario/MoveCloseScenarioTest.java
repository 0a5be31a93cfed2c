package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.SplitTopic.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.metadata.GroupStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One member of each subscription closes cleanly, each at another moment of a move. */
class MoveCloseScenarioTest {
  private static final int SUBSCRIPTION_COUNT = 40;
  private static final int CLOSE_INTERVAL_MS = 10;
  private static final int KEY_COUNT = 8;
  private static final long MAX_PAUSE_MS = 2000;

  private final SplitTopic split = new SplitTopic(2);
  private final Scenario scenario = split.scenario;
  private final Set<String> handledMessages = new HashSet<>();
  private final Map<String, String> anomaliesByGroup = new TreeMap<>();

  @Test
  void cleanCloseDuringAMoveRepeatsAndDelaysNothing() {
    PomeloClient stayingClient = new ScriptedClient(scenario).client;
    PomeloClient closingClient = new ScriptedClient(scenario).client;
    List<Consumer> closingMembers = new ArrayList<>();
    for (int index = 0; index < SUBSCRIPTION_COUNT; index++) {
      closingMembers.add(startMember(closingClient, "group-" + index));
      startMember(stayingClient, "group-" + index);
    }
    sendRounds(20);

    var _ = split.admin.getGrowth().setGroupStatusAsync(split.sourceGroupId, GroupStatus.DRAINING);
    List<CompletableFuture<Void>> closes = new ArrayList<>();
    for (Consumer member : closingMembers) {
      closes.add(member.closeAsync());
      sendRounds(1);
    }
    scenario.runForMs(10_000);

    closes.forEach(scenario::awaitResult);
    assertThat(anomaliesByGroup).as("anomalies of clean closes").isEmpty();
  }

  private Consumer startMember(PomeloClient client, String group) {
    return scenario.awaitResult(
        client.newConsumer(group).topics(NAME).startAsync(message -> checkCall(group, message)));
  }

  private void checkCall(String group, ReceivedMessage message) {
    long delayMs = scenario.kernel.getWallTimeMs() - Long.parseLong(message.getBodyAsString());
    if (!handledMessages.add(group + " " + message.getMessageId())) {
      anomaliesByGroup.put(group, "duplicate");
    } else if (delayMs > MAX_PAUSE_MS) {
      anomaliesByGroup.putIfAbsent(group, "delay of " + delayMs + " ms");
    }
  }

  private void sendRounds(int count) {
    for (int round = 0; round < count; round++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        String body = Long.toString(scenario.kernel.getWallTimeMs());
        var _ =
            split.topic.sender.producer.sendAsync(
                split.topic.buildMessage(body).key("key-" + key).build());
      }
      scenario.runForMs(CLOSE_INTERVAL_MS);
    }
  }
}
