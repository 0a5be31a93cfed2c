package com.example.shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.Producer;
import io.pomelo.server.embedded.EmbeddedBroker;
import io.pomelo.spring.PomeloAutoConfiguration;
import io.pomelo.spring.PomeloListener;
import io.pomelo.spring.PomeloTransactions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.scheduling.annotation.Async;

class ConfigurationTest {
  private final ApplicationContextRunner runner =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(PomeloAutoConfiguration.class));

  static class AsynchronousListener {
    @Async
    @PomeloListener(group = "stock", topics = "orders")
    void handleOrder(String body) {}
  }

  @Test
  void needsNeitherJdbcNorMicrometer() {
    runner
        .withPropertyValues("pomelo.servers=127.0.0.1:7400")
        .withClassLoader(new FilteredClassLoader("io.micrometer.core", "org.springframework.jdbc"))
        .run(
            context ->
                assertThat(context)
                    .hasSingleBean(Producer.class)
                    .doesNotHaveBean(PomeloTransactions.class));
  }

  @Test
  void namesTheMissingProperty() {
    runner.run(context -> assertThat(context).getFailure().hasMessageContaining("pomelo.servers"));
  }

  @Test
  void refusesAListenerThatWouldAcknowledgeEarly() {
    runner
        .withPropertyValues("pomelo.servers=127.0.0.1:7400")
        .withBean(AsynchronousListener.class)
        .run(
            context -> assertThat(context).getFailure().rootCause().hasMessageContaining("@Async"));
  }

  @Test
  void startFailsForAnUnknownTopicAndTheBrokerDeletesItsData() throws IOException {
    Path dataDirectory;
    try (EmbeddedBroker broker = EmbeddedBroker.start("orders")) {
      dataDirectory = Path.of(broker.getClient().newAdminClient().getNodeStatus(0).dataDirectory());
      runner
          .withPropertyValues(
              "pomelo.servers=" + broker.getServers(), "pomelo.connect-topics=ordres")
          .run(context -> assertThat(context).getFailure().hasMessageContaining("'ordres'"));
      assertThat(dataDirectory).isNotEmptyDirectory();
    }
    assertThat(dataDirectory).doesNotExist();
  }

  @Test
  void classPathHasNoInternalsUnderTheirOwnNames() {
    for (String name :
        new String[] {
          "io.pomelo.client.cluster.ClusterClient",
          "io.pomelo.protocol.frame.Frames",
          "io.pomelo.server.LogConfigurator",
          "net.jpountz.lz4.LZ4Factory"
        }) {
      assertThatThrownBy(() -> Class.forName(name)).isInstanceOf(ClassNotFoundException.class);
    }
  }
}
