package io.pomelo.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The topic "new" exists, but only the paused controller knows it. */
class UnreachableControllerTest {
  private static final int CONTROLLER_LEADER_ID = 4;

  private final FakeCluster cluster = new FakeCluster();

  @BeforeEach
  void pauseController() {
    cluster.createTopic("new", 0);
    cluster.nodes.get(CONTROLLER_LEADER_ID).pause();
  }

  @Test
  void refusesSendAsUndeterminedAtItsDeadline() {
    CompletableFuture<SendResult> send =
        cluster.client.newProducer().sendAsync(Message.builder("new").build());

    assertThat(cluster.awaitRefusal(send, ErrorCode.TIMEOUT))
        .hasMessageContaining("the controller is unreachable");
  }

  @Test
  void completesSendWhenTheControllerReturns() {
    CompletableFuture<SendResult> send =
        cluster.client.newProducer().sendAsync(Message.builder("new").body("first").build());
    cluster.runtime.advanceMs(5_000);
    cluster.nodes.get(CONTROLLER_LEADER_ID).resume();

    cluster.awaitResult(send);
    assertThat(cluster.groups.get(0).listBodies()).containsExactly("first");
  }

  @Test
  void describesOnlyTopicsThatTheBrokerKnows() {
    AdminClient admin = cluster.client.newAdminClient();

    assertThat(cluster.awaitResult(admin.describeTopicAsync("orders")).name()).isEqualTo("orders");
    cluster.awaitFailure(admin.describeTopicAsync("new"), PomeloException.class, ErrorCode.TIMEOUT);
  }

  @Test
  void reportsNeitherAnEmptyDeadLetterListNorAMissingTopic() {
    AdminClient admin = cluster.client.newAdminClient();

    for (CompletableFuture<?> call :
        List.of(
            admin.getDeadLetters().listDeadLettersAsync("stock", MessageQuery.ALL, 10),
            admin.getConsumerGroups().deleteSubscriptionAsync("stock", "new"))) {
      assertThat(cluster.awaitFailure(call, PomeloException.class, ErrorCode.TIMEOUT))
          .hasMessageContaining("the controller is unreachable");
    }
  }

  @Test
  void unknownTopicDoesNotBlockUncachedTopicThatTheBrokerKnows() {
    Producer producer = cluster.client.newProducer();
    CompletableFuture<SendResult> unknown = producer.sendAsync(Message.builder("new").build());

    cluster.awaitResult(
        producer.sendAsync(FakeCluster.createMessage(FakeCluster.findKey(0, 0), "first")));
    assertThat(unknown).isNotDone();
  }
}
