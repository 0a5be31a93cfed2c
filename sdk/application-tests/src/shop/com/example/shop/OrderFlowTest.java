package com.example.shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.MeterRegistry;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.embedded.EmbeddedBroker;
import io.pomelo.spring.PomeloTransactions;
import java.time.Duration;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.test.context.DynamicPropertyRegistry;
import org.springframework.test.context.DynamicPropertySource;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.support.TransactionTemplate;

@SpringBootTest(
    properties = {
      "pomelo.producer-group=shop",
      "pomelo.connect-topics=orders,payments",
      "pomelo.send-timeout=30s",
      "pomelo.compression=true"
    })
class OrderFlowTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(30);
  private static final EmbeddedBroker BROKER =
      EmbeddedBroker.start("orders", "payments", "timeouts");

  @Autowired private Shop shop;
  @Autowired private Producer producer;
  @Autowired private TransactionTemplate databaseTransactions;

  @DynamicPropertySource
  static void registerBroker(DynamicPropertyRegistry properties) {
    properties.add("pomelo.servers", BROKER::getServers);
  }

  @Test
  void paidOrderHasItsEventsInOrderAndIsMeasured(@Autowired MeterRegistry registry) {
    shop.createOrder("paid", LONG_TIMEOUT);
    producer.send(
        Message.builder("payments").key("paid").tag("accepted").body("x".repeat(100_000)).build());

    awaitHistory("paid", "CREATED", "PAID");
    assertThat(
            registry
                .get("pomelo.send")
                .tags("topic", "payments", "outcome", "stored")
                .timer()
                .count())
        .isPositive();
    assertThat(registry.get("pomelo.prepare").tags("topic", "timeouts").timer().count())
        .isPositive();
    awaitAssertion(
        () ->
            assertThat(
                    registry
                        .get("pomelo.handle")
                        .tags("group", "payments", "outcome", "handled")
                        .timer()
                        .count())
                .isOne());
  }

  @Test
  void refusedSendIsMeasured(@Autowired MeterRegistry registry) {
    assertThat(producer.sendAsync(Message.builder("missing").body("x").build()))
        .failsWithin(LONG_TIMEOUT);

    awaitAssertion(
        () ->
            assertThat(
                    registry
                        .get("pomelo.send")
                        .tags("topic", "missing", "outcome", "refused")
                        .timer()
                        .count())
                .isOne());
  }

  @Test
  void orderWithADeclinedPaymentIsCancelled() {
    shop.createOrder("unpaid", Duration.ofSeconds(1));
    producer.send(Message.builder("payments").key("unpaid").tag("declined").body("x").build());

    awaitHistory("unpaid", "CREATED", "CANCELLED");
  }

  @Test
  void rollbackSendsNothing() {
    createAndRollBack(databaseTransactions, "rolled-back");

    producer.send(createEvent("rolled-back", "END"));
    awaitHistory("rolled-back", "END");
  }

  @Test
  void rollbackToASavepointSendsNothing() {
    TransactionTemplate nested =
        new TransactionTemplate(databaseTransactions.getTransactionManager());
    nested.setPropagationBehavior(TransactionTemplate.PROPAGATION_NESTED);
    databaseTransactions.executeWithoutResult(status -> createAndRollBack(nested, "savepoint"));

    producer.send(createEvent("savepoint", "END"));
    awaitHistory("savepoint", "END");
  }

  @Test
  void checksResolveTheTransactionsOfACrashedMember(@Autowired JdbcTemplate database) {
    try (TransactionProducer crashed =
        BROKER
            .getClient()
            .newTransactionProducer(
                "shop",
                check -> TransactionState.UNKNOWN,
                ProducerOptions.DEFAULT.withCheckConcurrency(0))) {
      crashed.prepare(createEvent("crashed", "UNCOMMITTED"));
      String id = crashed.prepare(createEvent("crashed", "COMMITTED")).getId();
      database.update("INSERT INTO transaction_outcomes VALUES (?, TRUE)", id);
    }

    awaitHistory("crashed", "COMMITTED");
  }

  @Test
  void sendOutsideATransactionIsRefused(@Autowired PomeloTransactions transactions) {
    assertThatThrownBy(() -> transactions.send(createEvent("outside", "CREATED")))
        .isInstanceOf(IllegalTransactionStateException.class);
  }

  private void createAndRollBack(TransactionTemplate template, String orderId) {
    template.executeWithoutResult(
        status -> {
          shop.createOrder(orderId, LONG_TIMEOUT);
          status.setRollbackOnly();
        });
  }

  private static Message createEvent(String orderId, String status) {
    return Message.builder("orders").key(orderId).body(status).build();
  }

  private void awaitHistory(String orderId, String... expected) {
    awaitAssertion(() -> assertThat(shop.readHistory(orderId)).containsExactly(expected));
  }

  private static void awaitAssertion(ThrowingRunnable assertion) {
    Awaitility.await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(assertion);
  }
}
