package io.pomelo.server.security;

import static io.pomelo.protocol.ErrorCode.PERMISSION_DENIED;
import static io.pomelo.server.security.SecuredCluster.TIMEOUT;
import static io.pomelo.server.security.SecuredCluster.assertFailsWith;
import static io.pomelo.server.security.SecuredCluster.createMessage;
import static io.pomelo.server.security.SecuredCluster.parsePermissions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Credentials;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationTest {
  @Test
  void openSessionLosesOnlyItsRevokedProducerGroup(@TempDir Path directory) throws IOException {
    try (SecuredCluster cluster = new SecuredCluster(directory, 1)) {
      String topic = cluster.createTopic();
      Credentials credentials =
          cluster.createCredential(
              "produce=" + topic, "producer-group=checkout", "producer-group=refund");
      PomeloClient client = cluster.openClient(credentials);
      TransactionProducer checkout =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      TransactionProducer refund =
          client.newTransactionProducer("refund", _ -> TransactionState.UNKNOWN);
      checkout.prepare(createMessage(topic)).commit();

      cluster
          .admin
          .getCredentials()
          .revokePermissions(credentials.getName(), parsePermissions("producer-group=checkout"));

      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertFailsWith(PERMISSION_DENIED, () -> checkout.prepare(createMessage(topic))));
      assertThat(refund.prepare(createMessage(topic)).getId()).isNotEmpty();
    }
  }
}
