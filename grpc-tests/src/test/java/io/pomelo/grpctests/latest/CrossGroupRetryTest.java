package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.Encoding;
import apache.rocketmq.v2.Message;
import apache.rocketmq.v2.MessageType;
import apache.rocketmq.v2.RecallMessageRequest;
import apache.rocketmq.v2.Resource;
import apache.rocketmq.v2.SendMessageRequest;
import apache.rocketmq.v2.SystemProperties;
import io.pomelo.client.AdminClient;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.grpctests.StockClients;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.rocketmq.shaded.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Repeats sends that the second broker group has stored, once they are routed to the first. */
@Isolated
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CrossGroupRetryTest {
  private static final Resource TOPIC = Resource.newBuilder().setName("orders").build();
  private static final int SECOND_GROUP_ID = 1;

  private LocalCluster cluster;
  private PomeloClient nativeClient;
  private AdminClient admin;
  private RawClient client;
  private SendMessageRequest timer;
  private SendMessageRequest half;
  private String recallHandle;
  private final List<SendMessageRequest> avoidingTimers = new ArrayList<>();

  @BeforeAll
  void repeatSendsDuringAnOutage(@TempDir Path directory) throws Exception {
    cluster = GrpcTarget.buildCluster(directory).start();
    nativeClient = PomeloClient.builder().servers(cluster.getServers()).build();
    client = new RawClient(cluster.getConfigs().getFirst().rocketMqAddress().toString());
    admin = nativeClient.newAdminClient();
    admin.createTopic(TOPIC.getName(), 2);
    // A node keeps its producer of half messages only while a client has a telemetry stream.
    CheckStreamTest.collectChecks(client, "RUST");
    timer = storeInSecondGroup(MessageType.DELAY);
    half = storeInSecondGroup(MessageType.TRANSACTION);

    cluster.killNodes(List.of(4, 5));
    recallHandle = client.sendUntilStored(timer).getEntries(0).getRecallHandle();
    client.sendUntilStored(half);
    // Half of the call ids select the second group.
    for (int index = 0; index < 24; index++) {
      SendMessageRequest.Builder request = timer.toBuilder();
      request
          .getMessagesBuilder(0)
          .getSystemPropertiesBuilder()
          .setMessageId(UUID.randomUUID().toString());
      avoidingTimers.add(request.build());
      client.sendUntilStored(avoidingTimers.getLast());
    }
    cluster.startNodes();
    cluster.awaitLeader(SECOND_GROUP_ID);
  }

  @AfterAll
  void stopCluster() throws Exception {
    client.close();
    nativeClient.close();
    cluster.close();
  }

  /**
   * The retries seem to be first attempts, and reach the group that the first ones have avoided.
   */
  @Test
  void recallCancelsTheTimerOfAnAttemptThatAvoidedTheGroup() {
    List<String> handles = new ArrayList<>();
    StockClients.awaitAssertion(
        () -> {
          handles.clear();
          avoidingTimers.forEach(
              request ->
                  handles.add(client.sendUntilStored(request).getEntries(0).getRecallHandle()));
          assertThat(avoidingTimers).anyMatch(request -> listCopies(request).size() == 2);
        });

    for (String handle : handles) {
      RecallMessageRequest recall =
          RecallMessageRequest.newBuilder().setTopic(TOPIC).setRecallHandle(handle).build();
      assertThat(client.createBlockingStub().recallMessage(recall).getStatus().getCode())
          .isEqualTo(Code.OK);
    }

    assertThat(avoidingTimers)
        .flatMap(this::listCopies)
        .as("timers of the recalled calls")
        .isEmpty();
  }

  @Test
  void recallCancelsTheTimersOfBothGroups() {
    assertThat(listCopies(timer)).hasSize(2);
    RecallMessageRequest recall =
        RecallMessageRequest.newBuilder().setTopic(TOPIC).setRecallHandle(recallHandle).build();

    StockClients.awaitAssertion(
        () ->
            assertThat(client.createBlockingStub().recallMessage(recall).getStatus().getCode())
                .isEqualTo(Code.OK));

    assertThat(listCopies(timer)).as("timers of the recalled call").isEmpty();
  }

  /**
   * The client has received both acknowledgements, so the requests are those of one that has lost
   * the first.
   */
  @Test
  @ExpectedFailure(
      bug = "grpc-transaction-delivered-twice",
      message = "open transactions of one call")
  void repeatedHalfMessageHasOneOpenTransaction() {
    assertThat(listCopies(half))
        .filteredOn(copy -> copy.state() == MessageState.HALF)
        .as("open transactions of one call")
        .hasSize(1);
  }

  /** Runs last, because it drains the second group. */
  @Test
  @Order(Integer.MAX_VALUE)
  void retryAfterItsQueueHasMovedIsStoredOnce() {
    SendMessageRequest request = storeInSecondGroup(MessageType.FIFO);
    admin.getGrowth().setGroupStatus(SECOND_GROUP_ID, GroupStatus.DRAINING);
    // A further call with the same key shows that the node routes by the new layout.
    StockClients.awaitAssertion(
        () -> {
          SendMessageRequest.Builder probe = request.toBuilder();
          probe
              .getMessagesBuilder(0)
              .getSystemPropertiesBuilder()
              .setMessageId(UUID.randomUUID().toString());
          assertThat(sendAndFindGroupId(probe.build())).isNotEqualTo(SECOND_GROUP_ID);
        });

    client.sendUntilStored(request);

    assertThat(listCopies(request)).as("copies of one call").hasSize(1);
  }

  private SendMessageRequest storeInSecondGroup(MessageType type) {
    while (true) {
      SystemProperties.Builder system =
          SystemProperties.newBuilder()
              .setMessageType(type)
              .setBodyEncoding(Encoding.IDENTITY)
              .setMessageId(UUID.randomUUID().toString());
      if (type == MessageType.DELAY) {
        system.getDeliveryTimestampBuilder().setSeconds(System.currentTimeMillis() / 1000 + 600);
      } else if (type == MessageType.FIFO) {
        system.setMessageGroup(system.getMessageId());
      }
      SendMessageRequest request =
          SendMessageRequest.newBuilder()
              .addMessages(
                  Message.newBuilder()
                      .setTopic(TOPIC)
                      .setSystemProperties(system)
                      .setBody(ByteString.copyFromUtf8("order")))
              .build();
      if (sendAndFindGroupId(request) == SECOND_GROUP_ID) {
        return request;
      }
    }
  }

  private int sendAndFindGroupId(SendMessageRequest request) {
    client.sendUntilStored(request);
    return listCopies(request).stream()
        .mapToInt(copy -> MessageId.tryParse(copy.messageId()).groupId())
        .min()
        .orElseThrow();
  }

  private List<MessageDetails> listCopies(SendMessageRequest request) {
    SystemProperties system = request.getMessages(0).getSystemProperties();
    MessageQuery query = MessageQuery.ALL.withTopic(TOPIC.getName());
    var search =
        system.hasDeliveryTimestamp()
            ? admin.getMessages().findScheduledTimers(query)
            : admin.getMessages().findMessages(query);
    return search.readPage(10_000).stream()
        .filter(copy -> system.getMessageId().equals(copy.properties().get("UNIQ_KEY")))
        .toList();
  }
}
