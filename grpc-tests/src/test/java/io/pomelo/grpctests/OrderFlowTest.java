package io.pomelo.grpctests;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.PomeloCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class OrderFlowTest extends GrpcScenario {
  @Test
  void javaClientRunsTheOrderFlow() throws Exception {
    prepareOrderFlow();
    OrderFlow.runWithJava(clients);
  }

  @Test
  void nodeClientRunsTheOrderFlow() throws Exception {
    prepareOrderFlow();
    OrderFlow.runWithNode(clients, target.getEndpoints(), Map.of());
  }

  @Test
  void documentedExampleRuns() throws Exception {
    String page = Files.readString(Path.of("../docs/developers/grpc.md"));
    for (String line :
        extractBlock(page, "sh")
            .lines()
            .filter(text -> text.matches("bin/pomelo (topic|consumer-group) .*"))
            .toList()) {
      String arguments =
          line.substring("bin/pomelo ".length()) + " --server " + target.getCluster().getServers();
      assertThat(PomeloCommand.createCommandLine().execute(arguments.split(" ", -1)))
          .as(line)
          .isZero();
    }
    String script =
        extractBlock(page, "js").replace("127.0.0.1:7402", target.getEndpoints().split(",", -1)[0]);

    assertThat(NodeScripts.runScript(Map.of(), "--input-type=module", "--eval", script))
        .isEqualTo(extractBlock(page, "text"));
  }

  private static String extractBlock(String page, String language) {
    return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
        .matcher(page)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private void prepareOrderFlow() {
    createGroup(clients.group, true, 16);
    if (!GrpcTarget.isPomelo()) {
      createTopic(OrderFlow.getTransactionTopic(clients), 4, "TRANSACTION");
    }
  }
}
