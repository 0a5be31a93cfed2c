package io.pomelo.grpctests.latest;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.grpctests.GrpcScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a native client, and closes its {@link RawConsumer}s. */
abstract class RawConsumerScenario extends GrpcScenario {
  private final List<RawConsumer> consumers = new ArrayList<>();
  private Producer producer;
  PomeloClient nativeClient;

  @BeforeEach
  void startNativeClient() {
    nativeClient = PomeloClient.builder().servers(target.getCluster().getServers()).build();
    producer = nativeClient.newProducer();
  }

  @AfterEach
  void closeRawClients() {
    consumers.forEach(consumer -> consumer.client.close());
    if (nativeClient != null) {
      nativeClient.close();
    }
  }

  RawConsumer startConsumer(int nodeId) {
    return startConsumer(target.getEndpoint(nodeId), clients.topic);
  }

  RawConsumer startConsumer(String address, String topic) {
    consumers.add(new RawConsumer(address, clients.group, topic));
    return consumers.getLast();
  }

  /** Sends a message whose tag is its body, and returns its id. */
  String sendMessage(String key, String body) {
    return sendMessage(buildMessage(clients.topic).key(key).tag(body).body(body));
  }

  String sendMessage(Message.Builder message) {
    return producer.send(message.build()).getMessageId();
  }

  static Message.Builder buildMessage(String topic) {
    return Message.builder(topic).body("body");
  }
}
