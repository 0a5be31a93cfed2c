package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import apache.rocketmq.v2.QueryAssignmentRequest;
import io.pomelo.grpctests.GrpcScenario;
import io.pomelo.grpctests.StockClients;
import io.pomelo.peers.rocketmq.RocketMqClients;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.rocketmq.client.apis.producer.Producer;
import org.apache.rocketmq.client.apis.producer.TransactionResolution;
import org.junit.jupiter.api.Test;

/** Tests which nodes a push consumer polls, and which producer gets a check. */
class ClientSelectionTest extends GrpcScenario {
  @Test
  void pushConsumerIsAssignedEachOfThreeAddressesAlone() {
    QueryAssignmentRequest.Builder request = QueryAssignmentRequest.newBuilder();
    request.getTopicBuilder().setName(clients.topic);
    for (var config : target.getCluster().getConfigs().subList(0, 3)) {
      request
          .getEndpointsBuilder()
          .addAddressesBuilder()
          .setHost("127.0.0.1")
          .setPort(config.rocketMqAddress().port());
    }
    var addresses = request.getEndpoints().getAddressesList();

    try (RawClient client = new RawClient(target.getEndpoint(0))) {
      StockClients.awaitAssertion(
          () ->
              assertThat(
                      client
                          .createBlockingStub()
                          .queryAssignment(request.build())
                          .getAssignmentsList())
                  .map(
                      assignment ->
                          assignment
                              .getMessageQueue()
                              .getBroker()
                              .getEndpoints()
                              .getAddressesList())
                  .containsAll(addresses.stream().map(List::of).toList())
                  .anyMatch(list -> list.containsAll(addresses)));
    }
  }

  /** A checker that returns UNKNOWN sends nothing, like a producer without one. */
  @Test
  void checksReachTheOnlyProducerThatAnswers() throws Exception {
    int transactionCount = 20;
    clients.configuration.setEndpoints(target.getEndpoint(0));
    for (int index = 0; index < 7; index++) {
      clients.startProducer();
    }
    Producer predecessor = clients.startProducer();
    for (int index = 0; index < transactionCount; index++) {
      predecessor.send(
          clients.buildMessage("order-" + index).build(), predecessor.beginTransaction());
    }
    Set<String> checkedBodies = ConcurrentHashMap.newKeySet();
    clients.startProducer(
        message -> {
          checkedBodies.add(StockClients.getBody(message));
          return TransactionResolution.COMMIT;
        });

    RocketMqClients.closeWithTimeout(predecessor);

    StockClients.awaitAssertion(() -> assertThat(checkedBodies).hasSize(transactionCount));
  }
}
