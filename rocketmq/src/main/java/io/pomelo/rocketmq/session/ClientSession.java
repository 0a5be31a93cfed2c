package io.pomelo.rocketmq.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.security.Principal;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the client on one connection has declared. */
public final class ClientSession {
  private record RouteVersion(long layoutVersion, List<String> masterAddresses) {}

  private static final int MAX_CLIENT_ID_LENGTH = 1024;

  private final RemotingConnection connection;
  private final Map<String, ConsumerData> consumersByGroup = new HashMap<>();
  private final Map<String, PomeloException> denialsByGroup = new HashMap<>();
  private final Set<String> nonSeekingGroups = new HashSet<>();
  private final Set<String> producerGroups = new HashSet<>();
  private final long connectionId;
  private final Map<String, Map<String, Long>> subscriptionTimesByGroup = new HashMap<>();
  private final Map<String, RouteVersion> layoutVersionsByTopic = new HashMap<>();
  private final Map<String, String> namespacesByGroup = new HashMap<>();
  private String clientId = "";
  private long holderId = CommitOffsetsRequest.NO_HOLDER;
  private String namespace = "";
  private final Map<Integer, Long> precedingLockPositions = new HashMap<>();
  private long firstHeartbeatMs = Long.MAX_VALUE;
  private boolean hasQueriedGroupOffset;
  private boolean mayHaveSought;
  private int version;
  private Principal principal;

  ClientSession(RemotingConnection connection, Principal principal, long connectionId) {
    this.connectionId = connectionId;
    this.principal = principal;
    this.connection = connection;
  }

  public RemotingConnection getConnection() {
    return connection;
  }

  /** Asks the client for the {@code ConsumerRunningInfo} of its consumer in {@code group}. */
  public CompletableFuture<RemotingResponse> requestReport(String group) {
    return connection.sendRequest(
        RequestCode.GET_CONSUMER_RUNNING_INFO.getCode(),
        Map.of("consumerGroup", group, "clientId", clientId, "jstackEnable", "false"));
  }

  /** Notes a query for a group's offset, which only a clustering consumer sends. */
  public void recordGroupOffsetQuery() {
    hasQueriedGroupOffset = true;
  }

  boolean hasQueriedGroupOffset() {
    return hasQueriedGroupOffset;
  }

  /** Notes a query for a queue's first offset, which precedes each seek. */
  public void recordRangeQuery() {
    mayHaveSought = true;
  }

  boolean mayHaveSought() {
    return mayHaveSought;
  }

  public long getConnectionId() {
    return connectionId;
  }

  /** Returns when a heartbeat first declared the group's topic, or {@link Long#MAX_VALUE}. */
  public long getSubscriptionTimeMs(String group, String topic) {
    return subscriptionTimesByGroup
        .getOrDefault(group, Map.of())
        .getOrDefault(topic, Long.MAX_VALUE);
  }

  /** Returns whether one of the connection's heartbeats has lacked the group's topic. */
  public boolean hasSubscribedLate(String group, String topic) {
    return getSubscriptionTimeMs(group, topic) > firstHeartbeatMs;
  }

  /** Returns whether a heartbeat has had the group with other topics, but without this one. */
  public boolean hasAddedTopic(String group, String topic) {
    long timeMs = getSubscriptionTimeMs(group, topic);
    return subscriptionTimesByGroup.getOrDefault(group, Map.of()).values().stream()
        .anyMatch(otherMs -> otherMs < timeMs);
  }

  void recordHeartbeat(long nowMs) {
    firstHeartbeatMs = Math.min(firstHeartbeatMs, nowMs);
  }

  /** Dates the group's new {@code topics} at {@code nowMs}, and forgets its other topics. */
  void updateSubscriptionTimes(String group, Set<String> topics, long nowMs) {
    Map<String, Long> times = new HashMap<>();
    topics.forEach(topic -> times.put(topic, Math.min(nowMs, getSubscriptionTimeMs(group, topic))));
    subscriptionTimesByGroup.compute(group, (_, _) -> times.isEmpty() ? null : times);
  }

  /** Returns false if the connection's previous route of {@code topic} was equivalent. */
  boolean updateLayoutVersion(String topic, long layoutVersion, List<String> masterAddresses) {
    RouteVersion version = new RouteVersion(layoutVersion, masterAddresses);
    return !Objects.equals(layoutVersionsByTopic.put(topic, version), version);
  }

  void removeUnusedLayoutVersions() {
    layoutVersionsByTopic
        .keySet()
        .removeIf(
            topic ->
                getConsumers().stream()
                    .noneMatch(consumer -> consumer.subscriptionTable().containsKey(topic)));
  }

  /** Returns the signer of the latest request that used this session. */
  public Principal getPrincipal() {
    return principal;
  }

  public String getNamespace() {
    return namespace;
  }

  /**
   * Returns the namespaces that broadcast consumers have reported. Those of one process share a
   * connection, whose requests all state the namespace of the first.
   */
  Map<String, String> getNamespacesByGroup() {
    return namespacesByGroup;
  }

  void setNamespace(String namespace) {
    this.namespace = namespace;
  }

  void setPrincipal(Principal principal) {
    this.principal = principal;
  }

  public String getClientId() {
    return clientId;
  }

  /** Returns the client's id as a holder of queue locks, which is equal on all its connections. */
  public long getHolderId() {
    return holderId;
  }

  /**
   * Returns, by broker group, the log position of the last lock that precedes the connection's
   * further requests.
   */
  public Map<Integer, Long> getPrecedingLockPositions() {
    return Map.copyOf(precedingLockPositions);
  }

  public void raisePrecedingLockPosition(int groupId, long position) {
    precedingLockPositions.merge(groupId, position, Math::max);
  }

  public int getVersion() {
    return version;
  }

  /** Records the id from a heartbeat or lock request, since offset commits do not carry it. */
  public void identifyClient(String newClientId, int newVersion) {
    if (newClientId.isEmpty()) {
      throw new RemotingException(ResponseCode.INVALID_PARAMETER, "the client id is empty");
    }
    Limits.checkLimit("client id length", newClientId.length(), MAX_CLIENT_ID_LENGTH, "characters");
    clientId = newClientId;
    version = newVersion;
    holderId = KeyHash.hashKey(clientId.getBytes(UTF_8));
  }

  public @Nullable ConsumerData findConsumer(String group) {
    return consumersByGroup.get(group);
  }

  /** Returns the client's consumer in a group of which it is a member. */
  public ConsumerData getConsumer(String group) {
    return Objects.requireNonNull(findConsumer(group));
  }

  /**
   * A heartbeat does not show whether a pull consumer is a lite one, but each of its pulls does.
   */
  public void recordPullKind(String group, boolean isLitePull) {
    if (isLitePull) {
      nonSeekingGroups.remove(group);
    } else if (consumersByGroup.containsKey(group) && nonSeekingGroups.add(group)) {
      nonSeekingGroups.retainAll(consumersByGroup.keySet());
    }
  }

  /** Returns whether one of the declared consumers may be a lite-pull consumer. */
  public boolean mayHaveLitePullConsumer() {
    return getConsumers().stream()
        .anyMatch(
            consumer ->
                !consumer.isPushConsumer() && !nonSeekingGroups.contains(consumer.groupName()));
  }

  public Collection<ConsumerData> getConsumers() {
    return consumersByGroup.values();
  }

  Map<String, ConsumerData> getConsumersByGroup() {
    return consumersByGroup;
  }

  /** Returns why the last heartbeat's other consumers were not registered. */
  Map<String, PomeloException> getDenialsByGroup() {
    return denialsByGroup;
  }

  Set<String> getProducerGroups() {
    return producerGroups;
  }
}
