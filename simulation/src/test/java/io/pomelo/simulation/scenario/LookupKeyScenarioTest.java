package io.pomelo.simulation.scenario;

import static io.pomelo.simulation.scenario.ScriptedTopic.listBodies;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LookupKeyScenarioTest {
  private final Scenario scenario = new Scenario();
  private final ScriptedTopic topic = new ScriptedTopic(scenario, "scripted", 1);

  @Test
  void findsTheOnlyMessageWithKeysFarFromBothEndsAfterARestartOfAllNodes() {
    topic.sendBodies(listBodies(0, 300));
    topic.sendMessages(
        List.of(
            topic.buildMessage("rare").property("a", "b").property("KEYS", "x invoice").build()));
    // These cause a checkpoint.
    topic.sendBodies(Collections.nCopies(300, " ".repeat(5000)));
    scenario.runForMs(1000);
    scenario.cluster.getBrokerGroups().getFirst().getMachines().stream()
        .map(Scenario::stopNode)
        .toList()
        .forEach(Runnable::run);
    scenario.awaitRecovery();

    assertThat(findBodies("invoice")).containsExactly("rare");
  }

  @Test
  void usesOnlyTheIndexIfKeysRepeatTheOrderKey() {
    topic.sendMessages(
        List.of(topic.buildMessage("indexed").key("invoice").property("KEYS", "invoice").build()));
    List<Long> keyHashes = new ArrayList<>();
    scenario.observeRequests(
        FrameType.FIND_MESSAGES,
        body -> keyHashes.add(FindMessagesRequest.decode(body).filter().keyHash()));

    assertThat(findBodies("invoice")).containsExactly("indexed");
    assertThat(keyHashes).containsOnly(KeyHash.hashKey("invoice".getBytes(UTF_8)));
  }

  private List<String> findBodies(String key) {
    MessageSearch search =
        topic
            .sender
            .client
            .newAdminClient()
            .getMessages()
            .findMessages(MessageQuery.ALL.withTopic("scripted").withKey(key));
    return scenario.awaitResult(search.readPageAsync(10)).stream()
        .map(message -> new String(message.body(), UTF_8))
        .toList();
  }
}
