package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.Scenario;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class RoutedClientDrainTest extends Scenario {
  @Test
  void nodeDrainsForAClientThatHasOnlyItsRoute(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "5s"))
            .start()) {
      DefaultMQProducer producer = new DefaultMQProducer(group);
      configureClient(producer);
      producer.setNamesrvAddr(cluster.getConfigs().getFirst().rocketMqAddress().toString());
      producer.start();
      addResource(producer::shutdown);
      awaitAssertion(
          () ->
              producer
                  .getDefaultMQProducerImpl()
                  .getMqClientFactory()
                  .getMQClientAPIImpl()
                  .getTopicRouteInfoFromNameServer("TBW102", TIMEOUT.toMillis()));

      long startNanos = System.nanoTime();
      cluster.stopNode(2);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofSeconds(5));
    }
  }
}
