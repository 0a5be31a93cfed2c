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
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.server.admin.NodeClient;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.support.ConcurrentTasks;
import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.checkpoint.CheckpointDirectory;
import io.pomelo.storage.file.FileTreeCopy;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationTest {
  @Test
  void nodeWithoutALeaderRefusesCredentialThatWasDeletedAfterItsCheckpoint(@TempDir Path directory)
      throws IOException {
    assertRevocationSurvivesRestart(directory, /* isVersionWriteBlocked= */ false);
  }

  @Test
  void nodeWithoutALeaderRefusesCredentialWhoseVersionItCouldNotStore(@TempDir Path directory)
      throws IOException {
    assertRevocationSurvivesRestart(directory, /* isVersionWriteBlocked= */ true);
  }

  private static void assertRevocationSurvivesRestart(Path directory, boolean isVersionWriteBlocked)
      throws IOException {
    try (SecuredCluster cluster = new SecuredCluster(directory, 1)) {
      Credentials credentials = cluster.createCredential("consume=orders");
      NodeConfig config = cluster.configs.getFirst();
      MemoryFileSystem fileSystem = cluster.getFileSystem(0);
      CheckpointDirectory checkpoints =
          new CheckpointDirectory(fileSystem, config.dataDirectory().resolve("broker/state-0"));
      await().atMost(TIMEOUT).until(() -> !checkpoints.listRetainedSequences().isEmpty());
      fileSystem.setFaultInjector(
          (_, path) -> {
            if (path.equals(checkpoints.path().resolve("checkpoint.tmp"))
                || (isVersionWriteBlocked && path.endsWith("credential-version.tmp"))) {
              throw new DiskFullException(path, null);
            }
          });
      cluster.admin.getCredentials().deleteCredential(credentials.getName());
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> authenticateAt(cluster, config, credentials) == ErrorCode.UNAUTHENTICATED);

      List.of(2, 1, 0).forEach(cluster::stopNode);
      cluster.startNode(0);

      assertThat(authenticateAt(cluster, config, credentials))
          .as("response after the restart")
          .isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    }
  }

  /** Nodes 0 and 1 are the majority of the controller. */
  @Test
  void restoredGroupRefusesCredentialThatWasDeletedAfterItsBackup(@TempDir Path directory)
      throws IOException {
    try (SecuredCluster cluster = new SecuredCluster(directory, 2)) {
      Credentials credentials = cluster.createCredential("consume=orders");
      List<Integer> nodeIds = List.of(3, 4, 5);
      ConcurrentTasks.runForEach(nodeIds, cluster::stopNode);
      Map<Integer, FileTreeCopy> copies = new HashMap<>();
      for (int nodeId : nodeIds) {
        copies.put(
            nodeId,
            new FileTreeCopy(
                cluster.getFileSystem(nodeId), cluster.configs.get(nodeId).dataDirectory()));
      }
      cluster.admin.getCredentials().deleteCredential(credentials.getName());
      ConcurrentTasks.runForEach(List.of(0, 1, 2), cluster::stopNode);
      for (int nodeId : nodeIds) {
        copies.get(nodeId).restoreFiles(cluster.getFileSystem(nodeId), /* isInPlace= */ false);
        cluster.startNode(nodeId);
      }
      NodeConfig config = cluster.configs.get(4);
      NodeClient node =
          NodeConnector.forCredentials(cluster.adminCredentials)
              .createClient(config.clientAddress());

      await().atMost(TIMEOUT).until(() -> node.fetchStatus(false).broker().leaderId() >= 0);
      assertThat(authenticateAt(cluster, config, credentials))
          .isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);

      cluster.startNode(0);
      cluster.startNode(1);
      await()
          .atMost(TIMEOUT)
          .until(() -> authenticateAt(cluster, config, credentials) == ErrorCode.UNAUTHENTICATED);
    }
  }

  private static ErrorCode authenticateAt(
      SecuredCluster cluster, NodeConfig node, Credentials credentials) throws IOException {
    try (RawConnection connection =
        new RawConnection(node.clientAddress(), cluster.configureTls())) {
      return connection.sendRequest(
          FrameType.AUTHENTICATE,
          new AuthenticateRequest(credentials.getName(), credentials.getSecret()));
    }
  }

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
