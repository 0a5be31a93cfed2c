package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.bench.ledger.Ledger;
import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProducerFailureTest {
  @Test
  void killedProducersTransactionsAreResolvedFromItsLedger(@TempDir Path directory)
      throws Exception {
    Path ledgerFile = directory.resolve("ledger");
    Map<String, List<String>> bodiesByKey = new ConcurrentHashMap<>();
    try (LocalCluster cluster = TestClusters.startCluster(directory, 1);
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      AdminClient admin = client.newAdminClient();
      admin.createTopic("orders");
      client
          .newConsumer("stock")
          .topics("orders")
          .start(
              message ->
                  bodiesByKey
                      .computeIfAbsent(message.getKey(), _ -> new CopyOnWriteArrayList<>())
                      .add(message.getBodyAsString()));

      runAndKillProducer(cluster.getServers(), ledgerFile);
      assertThat(admin.listTransactions()).hasSize(UnreportingProducer.ORDER_COUNT);
      assertThat(bodiesByKey).isEmpty();

      Map<String, List<String>> expected =
          IntStream.range(0, UnreportingProducer.ORDER_COUNT)
              .boxed()
              .collect(
                  Collectors.toMap(
                      order -> "" + order,
                      order -> order % 2 == 0 ? List.of("created", "viewed") : List.of("viewed")));
      try (Ledger ledger = Ledger.open(ledgerFile);
          TransactionProducer _ =
              client.newTransactionProducer(
                  "checkout",
                  check ->
                      ledger.resolveTransaction(check.transactionId())
                          ? TransactionState.COMMITTED
                          : TransactionState.ROLLED_BACK)) {
        await()
            .atMost(Duration.ofSeconds(60))
            .untilAsserted(() -> assertThat(bodiesByKey).isEqualTo(expected));
      }
      assertThat(admin.listTransactions()).isEmpty();
    }
  }

  private static void runAndKillProducer(String servers, Path ledgerFile) throws Exception {
    Process producer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "-Dlogback.configurationFile=" + System.getProperty("logback.configurationFile"),
                UnreportingProducer.class.getName(),
                servers,
                ledgerFile.toString())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(producer.inputReader().readLine()).isEqualTo("prepared");
    } finally {
      producer.destroyForcibly().waitFor();
    }
  }
}
