package io.pomelo.server.security;

import static io.pomelo.protocol.ErrorCode.INVALID_ARGUMENT;
import static io.pomelo.protocol.ErrorCode.MESSAGE_NOT_FOUND;
import static io.pomelo.protocol.ErrorCode.PERMISSION_DENIED;
import static io.pomelo.server.security.SecuredCluster.TIMEOUT;
import static io.pomelo.server.security.SecuredCluster.assertFailsWith;
import static io.pomelo.server.security.SecuredCluster.createMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.Message;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.consumer.origin.MessageOrigin;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.TopicNames;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What inspection shows, and what dead letters can be made to do, with limited permissions. */
class InspectionAuthorizationTest {
  @TempDir static Path directory;
  private static SecuredCluster cluster;

  private final String topic = cluster.createTopic();
  private final String group = "group-" + UUID.randomUUID();
  private final PomeloClient owner = cluster.openClient(cluster.adminCredentials);

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new SecuredCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void blockedKeysAndErrorsNeedBothTheTopicAndTheGroup() {
    String messageId = owner.newProducer().send(createMessage(topic)).getMessageId();
    AdminClient both = openAdmin("consume=" + topic, "consumer-group=" + group);
    try (Consumer _ =
        owner
            .newConsumer(group)
            .topics(topic)
            .start(
                _ -> {
                  throw new IOException("card 4111 was declined");
                })) {
      await()
          .atMost(TIMEOUT)
          .until(() -> both.getConsumerGroups().describeGroup(group).blockedKeys().size() == 1);

      ConsumerGroupDescription description =
          openAdmin("consumer-group=" + group).getConsumerGroups().describeGroup(group);

      assertThat(description.blockedKeys()).isEmpty();
      assertThat(description.subscriptions().getFirst().blockedKeyCount()).isEqualTo(1);
      assertThat(openAdmin("consume=" + topic).getMessages().getMessage(messageId).deliveries())
          .isEmpty();
      assertThat(both.getMessages().getMessage(messageId).deliveries()).hasSize(1);
    }
  }

  @Test
  void administratorOfAGroupDeletesItWithoutOtherPermissions() {
    subscribeGroup();

    openAdmin("admin-group=" + group).getConsumerGroups().deleteSubscription(group, topic);

    assertFailsWith(
        ErrorCode.SUBSCRIPTION_NOT_FOUND,
        () -> cluster.admin.getConsumerGroups().listSubscriptions(group));
  }

  @Test
  void refusedAdditionWritesNoDeadLetter() {
    subscribeGroup();
    String messageId = owner.newProducer().send(createMessage(topic)).getMessageId();
    DeadLetterAdmin member =
        openAdmin("consume=" + topic, "consumer-group=" + group).getDeadLetters();

    assertFailsWith(PERMISSION_DENIED, () -> member.addDeadLetter(group, messageId));

    assertThat(member.listDeadLetters(group, MessageQuery.ALL, 10)).isEmpty();
  }

  /** The controller sends the copy, with permissions that its caller lacks. */
  @Test
  void republishingNeedsThePermissionToProduce() {
    subscribeGroup();
    String messageId = owner.newProducer().send(createMessage(topic)).getMessageId();
    DeadLetterAdmin operator =
        openAdmin("consume=" + topic, "admin-group=" + group).getDeadLetters();
    List<String> ids = List.of(operator.addDeadLetter(group, messageId));

    assertFailsWith(
        PERMISSION_DENIED, () -> operator.resolveDeadLetters(group, ids, Resolution.REPUBLISH));

    assertThat(readBodies(topic)).containsExactly("body");
    operator.resolveDeadLetters(group, ids, Resolution.DISCARD);
    assertThat(operator.listDeadLetters(group, MessageQuery.ALL, 10)).isEmpty();
  }

  @Test
  void forgedDeadLetterIsNotRepublished() {
    subscribeGroup();
    cluster.admin.createTopic(TopicNames.getDeadLetterTopic(group), 1, TopicSettings.NONE);
    String otherTopic = cluster.createTopic();
    String ownId = owner.newProducer().send(createMessage(topic)).getMessageId();
    String otherId = owner.newProducer().send(createMessage(otherTopic)).getMessageId();
    DeadLetterAdmin operator = cluster.admin.getDeadLetters();
    MessageId unissuedId = Objects.requireNonNull(MessageId.tryParse(ownId)).addOffset(1 << 30);
    List<String> withoutOriginal = forgeDeadLetter(topic, unissuedId.toString());

    assertFailsWith(
        INVALID_ARGUMENT,
        () ->
            operator.resolveDeadLetters(
                group, forgeDeadLetter(otherTopic, ownId), Resolution.REPUBLISH));
    assertFailsWith(
        INVALID_ARGUMENT,
        () ->
            operator.resolveDeadLetters(
                group, forgeDeadLetter(otherTopic, otherId), Resolution.REPUBLISH));
    assertFailsWith(
        MESSAGE_NOT_FOUND,
        () -> operator.resolveDeadLetters(group, withoutOriginal, Resolution.REPUBLISH));
    operator.resolveDeadLetters(group, forgeDeadLetter(topic, ownId), Resolution.REPUBLISH);
    assertThat(readBodies(otherTopic)).containsExactly("body");
    assertThat(readBodies(topic)).containsExactly("body", "body");

    operator.resolveDeadLetters(group, withoutOriginal, Resolution.REPUBLISH_UNVERIFIED);
    assertThat(readBodies(topic)).containsExactly("body", "body", "forged");
  }

  @Test
  void unverifiedDeadLetterReachesOnlyATopicOfItsGroup() {
    subscribeGroup();
    cluster.admin.createTopic(TopicNames.getDeadLetterTopic(group), 1, TopicSettings.NONE);
    String otherTopic = cluster.createTopic();
    List<String> deadLetter = forgeDeadLetter(otherTopic, "");
    DeadLetterAdmin operator = cluster.admin.getDeadLetters();

    assertFailsWith(
        INVALID_ARGUMENT,
        () -> operator.resolveDeadLetters(group, deadLetter, Resolution.REPUBLISH_UNVERIFIED));

    assertThat(readBodies(otherTopic)).isEmpty();
    assertThat(operator.listDeadLetters(group, MessageQuery.ALL, 10)).hasSize(1);
  }

  @Test
  @ExpectedFailure(bug = "security-unverified-dead-letter-reaches-any-topic", message = "forged")
  void unverifiedDeadLetterCannotAddContentToATopicOfItsGroup() {
    subscribeGroup();
    cluster.admin.createTopic(TopicNames.getDeadLetterTopic(group), 1, TopicSettings.NONE);
    List<String> deadLetter = forgeDeadLetter(topic, "");

    Throwable refusal =
        catchThrowable(
            () ->
                cluster
                    .admin
                    .getDeadLetters()
                    .resolveDeadLetters(group, deadLetter, Resolution.REPUBLISH_UNVERIFIED));

    assertThat(readBodies(topic)).doesNotContain("forged");
    assertThat(refusal).isNotNull();
  }

  private void subscribeGroup() {
    owner.newConsumer(group).topics(topic).start(_ -> {}).close();
  }

  private List<String> forgeDeadLetter(String originTopic, String originalId) {
    Message deadLetter =
        Message.builder(TopicNames.getDeadLetterTopic(group))
            .properties(
                new MessageOrigin(originTopic, originalId, 1, 0, 1, "").addToProperties(Map.of()))
            .body("forged")
            .build();
    return List.of(
        cluster
            .openClientWith("consumer-group=" + group)
            .newProducer()
            .send(deadLetter)
            .getMessageId());
  }

  private static List<String> readBodies(String name) {
    return cluster
        .admin
        .getMessages()
        .findMessages(MessageQuery.ALL.withTopic(name))
        .readPage(10)
        .stream()
        .map(message -> new String(message.body(), StandardCharsets.UTF_8))
        .toList();
  }

  private static AdminClient openAdmin(String... permissions) {
    return cluster.openClientWith(permissions).newAdminClient();
  }
}
