package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.grpctests.StockClients;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.rocketmq.client.apis.consumer.SimpleConsumer;
import org.apache.rocketmq.client.apis.message.MessageView;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Both broker groups keep their majorities and their clients, but do not reach each other. */
@Isolated
@EnabledOnOs(OS.LINUX)
@Tag("latency")
class GroupPartitionTest {
  @Test
  @ExpectedFailure(
      bug = "grpc-partly-isolated-node-keeps-simple-consumer",
      message = "missing messages of phase partitioned")
  void simpleConsumerReceivesFromBothGroups(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        GrpcTarget.buildCluster(directory).listenHost(GroupPartitionProxy.LISTEN_HOST).build();
    try (GroupPartitionProxy proxy = new GroupPartitionProxy(cluster);
        cluster) {
      cluster.startNodes();
      try (StockClients clients = new StockClients(GrpcTarget.listAddresses(cluster));
          PomeloClient nativeClient = PomeloClient.builder().servers(cluster.getServers()).build();
          Producer producer = nativeClient.newProducer()) {
        nativeClient.newAdminClient().createTopic(clients.topic, 2);
        clients.configuration.setRequestTimeout(Duration.ofSeconds(20));
        SimpleConsumer consumer = clients.startSimpleConsumer();
        sendAndReceive(producer, consumer, clients.topic, "connected", StockClients.TIMEOUT);

        proxy.startPartition();
        try {
          sendAndReceive(producer, consumer, clients.topic, "partitioned", Duration.ofSeconds(20));
        } finally {
          proxy.endPartition();
        }
      }
    }
  }

  private static void sendAndReceive(
      Producer producer, SimpleConsumer consumer, String topic, String phase, Duration timeout) {
    Set<String> missingBodies = new HashSet<>();
    for (int i = 0; i < 16; i++) {
      producer.send(Message.builder(topic).key(phase + i).body(phase + i).build());
      missingBodies.add(phase + i);
    }
    Awaitility.await("missing messages of phase " + phase)
        .atMost(timeout)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              for (MessageView message : consumer.receive(32, Duration.ofSeconds(10))) {
                missingBodies.remove(StockClients.getBody(message));
                consumer.ack(message);
              }
              assertThat(missingBodies).isEmpty();
            });
  }
}
