package com.example.shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.server.embedded.EmbeddedBroker;
import io.pomelo.spring.PomeloAutoConfiguration;
import io.pomelo.spring.PomeloListener;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.springframework.boot.LazyInitializationBeanFactoryPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

class LifecycleTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final EmbeddedBroker BROKER = EmbeddedBroker.start("orders");

  private final ApplicationContextRunner runner =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(PomeloAutoConfiguration.class))
          .withPropertyValues("pomelo.servers=" + BROKER.getServers())
          .withBean(StockService.class, DefaultStockService::new);
  private final ApplicationContextRunner lazyRunner =
      runner.withInitializer(
          context ->
              context.addBeanFactoryPostProcessor(
                  new LazyInitializationBeanFactoryPostProcessor()));

  interface StockService {
    CompletableFuture<String> getFirstBody();
  }

  static class DefaultStockService implements StockService {
    private final CompletableFuture<String> firstBody = new CompletableFuture<>();

    @PomeloListener(group = "stock", topics = "${shop.topic:orders}")
    void handleOrder(String body) {
      firstBody.complete(body);
    }

    @Override
    public CompletableFuture<String> getFirstBody() {
      return firstBody;
    }
  }

  @AfterAll
  static void closeBroker() throws Exception {
    BROKER.close();
  }

  @Test
  void listenerKeepsTheJvmRunningUntilTheApplicationStops() {
    runner.run(context -> assertThat(listNonDaemonThreads()).isNotEmpty());

    await().atMost(TIMEOUT).until(() -> listNonDaemonThreads().isEmpty());
  }

  @Test
  void listenerOfALazyBeanWithAnInterfaceTypeStartsWithTheBean() {
    lazyRunner.run(
        context -> {
          context.getBean(Producer.class).send(Message.builder("orders").body("created").build());

          assertThat(context.getBean(StockService.class).getFirstBody())
              .succeedsWithin(TIMEOUT)
              .isEqualTo("created");
        });
  }

  @Test
  void listenerStartsWhenItsBeanIsCreatedAfterAFailedAttempt() {
    lazyRunner
        .withPropertyValues("shop.topic=refunds")
        .run(
            context -> {
              assertThatThrownBy(() -> context.getBean(StockService.class))
                  .hasMessageContaining("refunds");
              BROKER.getClient().newAdminClient().createTopic("refunds");
              context.getBean(Producer.class).send(Message.builder("refunds").body("paid").build());

              assertThat(context.getBean(StockService.class).getFirstBody())
                  .succeedsWithin(TIMEOUT)
                  .isEqualTo("paid");
            });
  }

  @Test
  void lazyApplicationStartsItsChecker() {
    lazyRunner
        .withPropertyValues("pomelo.producer-group=shop")
        .withBean(DataSource.class, () -> new DriverManagerDataSource("jdbc:h2:mem:"))
        .run(
            context ->
                assertThat(context.getBeanFactory().getSingletonNames())
                    .contains("pomeloTransactions"));
  }

  private static List<Thread> listNonDaemonThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("pomelo-listener") && !thread.isDaemon())
        .toList();
  }
}
