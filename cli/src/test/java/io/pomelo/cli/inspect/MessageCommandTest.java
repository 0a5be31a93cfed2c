package io.pomelo.cli.inspect;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.client.Message;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReachableGroups;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

class MessageCommandTest {
  @Test
  void findSearchesTheReachableGroupAndNamesTheOther(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .groupCount(2)
            .memoryBudget(256L << 20)
            .diskBudget(512L << 20)
            .start()) {
      Map<Integer, String> keysByGroupId = new HashMap<>();
      try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
        client.newAdminClient().createTopic("orders", 4);
        Producer producer = client.newProducer();
        for (int index = 0; keysByGroupId.size() < 2; index++) {
          String key = "order-" + index;
          String messageId =
              producer.send(Message.builder("orders").key(key).build()).getMessageId();
          keysByGroupId.put(MessageId.tryParse(messageId).groupId(), key);
        }
      }
      try (PomeloClient client =
          PomeloClient.builder()
              .servers(cluster.getServers())
              .requestTimeout(Duration.ofSeconds(3))
              .build()) {
        ReachableGroups probedBeforeOutage =
            client.newAdminClient().findReachableGroupsAsync().get();
        assertThat(probedBeforeOutage.listMissingGroupIds()).isEmpty();

        // A surviving leader would answer until it notices the loss of its majority.
        int leaderId = cluster.awaitLeader(1);
        cluster.killNodes(List.of(leaderId, leaderId == 5 ? 4 : 5));

        assertThat(
                probedBeforeOutage
                    .findMessages(MessageQuery.ALL.withKey(keysByGroupId.get(0)))
                    .readPage(10))
            .hasSize(1);
        assertThat(probedBeforeOutage.listMissingGroupIds()).containsExactly(1);
      }

      CommandResult found = findKey(cluster, keysByGroupId.get(0));

      assertThat(found.exitCode()).as("exit code of a partial result").isOne();
      assertThat(JsonMapper.shared().readTree(found.output()).findValuesAsString("key"))
          .containsExactly(keysByGroupId.get(0));
      assertThat(found.errorOutput()).contains("may be incomplete", "groups [1]");
      findKey(cluster, keysByGroupId.get(1)).assertError(1, "no message was found", "groups [1]");
      cluster.killNodes(cluster.listNodeIds());
    }
  }

  private static CommandResult findKey(LocalCluster cluster, String key) {
    return runCommand(
        "message", "find", "--key", key, "--server", cluster.getServers(), "--output=json");
  }
}
