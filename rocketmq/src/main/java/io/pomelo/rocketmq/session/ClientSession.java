package io.pomelo.rocketmq.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the client on one connection has declared. */
public final class ClientSession {
  private final RemotingConnection connection;
  private final Map<String, ConsumerData> consumersByGroup = new HashMap<>();
  private final Set<String> producerGroups = new HashSet<>();
  private String clientId = "";
  private long holderId = CommitOffsetsRequest.NO_HOLDER;
  private int version;

  ClientSession(RemotingConnection connection) {
    this.connection = connection;
  }

  public RemotingConnection getConnection() {
    return connection;
  }

  public String getClientId() {
    return clientId;
  }

  /** Returns the client's id as a holder of queue locks, which is equal on all its connections. */
  public long getHolderId() {
    return holderId;
  }

  public int getVersion() {
    return version;
  }

  /** Records the id from a heartbeat or lock request, since offset commits do not carry it. */
  public void identifyClient(String newClientId, int newVersion) {
    if (newClientId.isEmpty()) {
      throw new RemotingException(ResponseCode.INVALID_PARAMETER, "the client id is empty");
    }
    clientId = newClientId;
    version = newVersion;
    holderId = KeyHash.hashKey(clientId.getBytes(UTF_8));
  }

  public @Nullable ConsumerData findConsumer(String group) {
    return consumersByGroup.get(group);
  }

  Map<String, ConsumerData> getConsumersByGroup() {
    return consumersByGroup;
  }

  Set<String> getProducerGroups() {
    return producerGroups;
  }
}
