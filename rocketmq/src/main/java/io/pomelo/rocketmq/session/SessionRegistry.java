package io.pomelo.rocketmq.session;

import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.client.runtime.PeriodicTask;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.RetryTopicWait;
import io.pomelo.connector.cluster.TopicNamespaces;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.connector.settings.FilterExpression;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.ExchangeFiltersRequest.MemberFilter;
import io.pomelo.protocol.metadata.TopicAttributes;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.security.Principal;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingException;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * The members of producer and consumer groups, as this node sees them. Only their filters are
 * replicated: a consumer sends its heartbeats to every node in its routes, so all of them learn the
 * same members.
 */
public final class SessionRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(SessionRegistry.class);

  /** Lets a client store a route before it rebalances. */
  private static final Duration ROUTE_UPDATE_DELAY = Duration.ofMillis(500);

  /** Every client declares this producer group, which only sends retries. */
  public static final String INNER_PRODUCER_GROUP = "CLIENT_INNER_PRODUCER";

  /** An attribute of a group's retry topic. */
  private static final String BROADCAST_ATTRIBUTE = "broadcast";

  /** Groups with generated names must leave space in the table for the operator's attributes. */
  private static final int MAX_TOPICS_WITH_ATTRIBUTES = 2048;

  private static final int MAX_GROUPS_PER_CONNECTION = 1024;

  private static final int LITE_PULL_FLAG = 16;

  /** Exceeds the clients' default heartbeat interval, and bounds the effect of a slow clock. */
  private static final long MAX_FIRST_HEARTBEAT_DELAY_MS = 35_000;

  /** The lead of a client's clock that does not give its new group older messages. */
  private static final long MAX_CLOCK_LEAD_MS = 1000;

  private static final Duration FILTER_REFRESH_INTERVAL = Duration.ofSeconds(2);

  private static final Pattern REPORTED_NAMESPACE =
      Pattern.compile("\"namespaceV2\":\"([^\"]{1," + Limits.MAX_NAME_LENGTH + "})");

  private final Gateway gateway;
  private final SessionBudget budget;
  private final Map<RemotingConnection, ClientSession> sessions = new HashMap<>();
  private final Map<String, Set<ClientSession>> consumersByGroup = new HashMap<>();
  private final Map<String, Set<ClientSession>> producersByGroup = new HashMap<>();
  private final Map<String, GroupSubscriptions> cachedSubscriptionsByGroup = new HashMap<>();
  private final RebalanceScheduler rebalances;
  private final MemberReporter memberReporter;
  private final MemberMonitor memberMonitor;
  private final Map<String, SharedFilters> filtersByGroup = new HashMap<>();
  private final PeriodicTask filterRefresh;
  private Consumer<String> producerListener = _ -> {};

  public SessionRegistry(Gateway gateway, long budgetBytes) {
    budget = new SessionBudget(budgetBytes);
    this.gateway = gateway;
    rebalances = new RebalanceScheduler(gateway, consumersByGroup);
    memberReporter = new MemberReporter(gateway, sessions.values());
    memberMonitor = new MemberMonitor(gateway, this::requestRebalance);
    filterRefresh =
        new PeriodicTask(gateway.getRuntime(), FILTER_REFRESH_INTERVAL, this::refreshFilters);
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(RequestCode.HEART_BEAT, this::handleHeartbeat);
    // A heartbeat dates its subscriptions, and is often the first request of an idle node.
    dispatcher.addPreparation(RequestCode.HEART_BEAT, this::awaitFirstClockPoll);
    dispatcher.registerSynchronousHandler(
        RequestCode.UNREGISTER_CLIENT, this::handleUnregistration);
    dispatcher.registerHandler(RequestCode.GET_CONSUMER_LIST_BY_GROUP, this::handleMemberQuery);
    dispatcher.registerSynchronousHandler(
        RequestCode.CHECK_CLIENT_CONFIG, SessionRegistry::checkFilter);
  }

  /** {@code listener} receives each producer group whose members have changed. */
  public void setProducerListener(Consumer<String> listener) {
    producerListener = listener;
  }

  /** Returns the session of the request's connection. Call it before the handler's first wait. */
  public ClientSession getSession(RemotingRequest request) {
    RemotingConnection connection = request.getConnection();
    ClientSession session = sessions.get(connection);
    if (session == null) {
      session = addSession(connection, request.getPrincipal());
    }
    session.setNamespace(request.getNamespace());
    session.setPrincipal(request.getPrincipal());
    return session;
  }

  /**
   * Returns the namespace of the consumer that has sent {@code request}, or else the stated one.
   */
  public String resolveNamespace(RemotingRequest request) {
    ClientSession session =
        request.getNamespace().isEmpty() ? null : sessions.get(request.getConnection());
    if (session != null) {
      for (Map.Entry<String, String> reported : session.getNamespacesByGroup().entrySet()) {
        ConsumerData consumer = session.findConsumer(reported.getKey());
        if (request.getGroup().isEmpty()
            ? consumer != null && consumer.subscriptionTable().containsKey(request.getTopic())
            : request.getGroup().equals(reported.getKey())) {
          return reported.getValue();
        }
      }
    }
    return request.getNamespace();
  }

  public boolean hasSessions() {
    return !sessions.isEmpty();
  }

  public List<ClientSession> listConsumers(String group) {
    return List.copyOf(consumersByGroup.getOrDefault(group, Set.of()));
  }

  /** See {@link MemberMonitor#getSilentIds}. */
  public Set<Long> getSilentMemberIds() {
    return memberMonitor.getSilentIds();
  }

  /** See {@link SharedFilters#getExpressions}. */
  public Set<FilterExpression> getExpressions(String group, LocalQueue queue) {
    return getSharedFilters(group).getExpressions(queue);
  }

  private SharedFilters getSharedFilters(String group) {
    filterRefresh.ensureScheduled();
    return filtersByGroup.computeIfAbsent(group, _ -> new SharedFilters(gateway, group));
  }

  private boolean refreshFilters() {
    filtersByGroup.values().removeIf(filters -> !filters.refreshFilters());
    return !filtersByGroup.isEmpty();
  }

  /** Returns the subscriptions of a group that has a member. */
  private GroupSubscriptions getSubscriptions(String group) {
    return cachedSubscriptionsByGroup.computeIfAbsent(group, this::collectSubscriptions);
  }

  private GroupSubscriptions collectSubscriptions(String group) {
    GroupSubscriptions subscriptions =
        new GroupSubscriptions(
            listConsumers(group).stream().map(member -> member.getConsumer(group)));
    if (subscriptions.hasVariants()) {
      LOGGER.warn(
          "The members of RocketMQ consumer group '{}' differ in their topics or filters; some queues may wait until they agree",
          group);
    }
    return subscriptions;
  }

  public List<ClientSession> listProducers(String group) {
    return List.copyOf(producersByGroup.getOrDefault(group, Set.of()));
  }

  /** Adds a member of a producer group, which may send long before its first heartbeat. */
  public void addProducer(RemotingRequest request, String group) {
    if (request.getConnection().isOpen()) {
      addProducer(getSession(request), group);
    }
  }

  private void addProducer(ClientSession session, String group) {
    if (session.getProducerGroups().contains(group)) {
      return;
    }
    Limits.checkName("producer group", group);
    Limits.checkLimit(
        "the connection's producer group count",
        session.getProducerGroups().size() + 1L,
        MAX_GROUPS_PER_CONNECTION,
        "groups");
    session.getProducerGroups().add(group);
    addMember(producersByGroup, group, session);
    producerListener.accept(group);
  }

  /** Makes the members of a consumer group rebalance now, instead of within 20 s. */
  public void requestRebalance(String group) {
    rebalances.requestRebalance(group);
  }

  /**
   * A client takes the new queues of a route only at its next rebalance, which is requested here.
   * So is one after a change of master, whose failure may have interrupted the previous one.
   */
  public void recordRoute(
      RemotingConnection connection, TopicMetadata topic, List<String> masterAddresses) {
    ClientSession session = sessions.get(connection);
    if (session == null) {
      return;
    }
    for (ConsumerData consumer : session.getConsumers()) {
      if (consumer.subscriptionTable().containsKey(topic.name())) {
        // A notification rebalances all consumers of the client, so one suffices.
        if (session.updateLayoutVersion(topic.name(), topic.layoutVersion(), masterAddresses)) {
          gateway
              .getRuntime()
              .schedule(
                  ROUTE_UPDATE_DELAY,
                  () -> RebalanceScheduler.sendNotification(session, consumer.groupName()));
        }
        return;
      }
    }
  }

  private ClientSession addSession(RemotingConnection connection, Principal principal) {
    ClientSession session =
        new ClientSession(connection, principal, gateway.getRuntime().getRandom().nextLong());
    sessions.put(connection, session);
    connection.addCloseListener(
        () -> {
          sessions.remove(connection);
          budget.releaseBytes(session);
          for (ConsumerData consumer : List.copyOf(session.getConsumers())) {
            removeConsumer(session, consumer.groupName(), /* mayReconnect= */ true);
          }
          retainGroups(session, Set.of(), Set.of());
        });
    return session;
  }

  private @Nullable CompletableFuture<?> awaitFirstClockPoll(RemotingRequest request) {
    CompletableFuture<Void> poll = gateway.findFirstClockPoll();
    return poll == null
        ? null
        : poll.whenComplete(
            (_, _) -> {
              // Nothing would remove the members of a session that starts after its close.
              if (!request.getConnection().isOpen()) {
                throw new RefusalException(
                    RefusalException.Reason.UNAVAILABLE, "the connection has closed");
              }
            });
  }

  /** A heartbeat lists all groups of its client, and so replaces the previous one. */
  private CompletableFuture<RemotingResponse> handleHeartbeat(RemotingRequest request) {
    JsonNode body = request.parseBody();
    Map<String, ConsumerData> consumers = new HashMap<>();
    Map<String, PomeloException> refusalsByGroup = new HashMap<>();
    Limits.checkLimit(
        "the connection's consumer group count",
        body.path("consumerDataSet").size(),
        MAX_GROUPS_PER_CONNECTION,
        "groups");
    for (JsonNode consumer : body.path("consumerDataSet")) {
      String group = consumer.path("groupName").asString("");
      try {
        consumers.put(group, ConsumerData.fromJson(consumer));
      } catch (PomeloException refusal) {
        consumers.put(group, ConsumerData.withoutSubscriptions(group));
        refusalsByGroup.put(group, refusal);
      }
    }

    Set<String> producerGroups =
        body.path("producerDataSet")
            .valueStream()
            .map(producer -> producer.path("groupName").asString(""))
            .filter(group -> !group.equals(INNER_PRODUCER_GROUP))
            .filter(group -> request.getPrincipal().isPermitted(Privilege.PRODUCER_GROUP, group))
            .collect(Collectors.toSet());

    Limits.checkLimit(
        "the connection's producer group count",
        producerGroups.size(),
        MAX_GROUPS_PER_CONNECTION,
        "groups");

    ClientSession session = getSession(request);
    session.identifyClient(body.path("clientID").asString(""), request.getHeader().version());
    budget.reserveBytes(session, consumers.values(), producerGroups);
    session.getDenialsByGroup().clear();
    session.getDenialsByGroup().putAll(refusalsByGroup);
    consumers.keySet().removeAll(refusalsByGroup.keySet());
    session.getNamespacesByGroup().keySet().retainAll(consumers.keySet());
    List<ConsumerData> declared = List.copyOf(consumers.values());
    consumers.values().removeIf(consumer -> !authorizeConsumer(session, consumer));
    boolean hasNewGroup = !session.getConsumersByGroup().keySet().containsAll(consumers.keySet());
    retainGroups(session, producerGroups, consumers.keySet());
    consumers.values().forEach(consumer -> addConsumer(session, consumer));
    declared.forEach(consumer -> verifyNamespace(session, consumer));
    session.recordHeartbeat(gateway.getWallTimeMs());
    session.removeUnusedLayoutVersions();
    PomeloException refusal = refusalsByGroup.values().stream().findAny().orElse(null);
    for (String group : producerGroups) {
      try {
        addProducer(session, group);
      } catch (PomeloException e) {
        refusal = e;
      }
    }
    RemotingResponse response =
        refusal == null ? RemotingResponse.EMPTY : RequestDispatcher.convertFailure(refusal);
    // Consumption works without the controller, so a failure is left to the next heartbeat.
    CompletableFuture<RemotingResponse> creation =
        LeaderRequests.runForEach(
                List.copyOf(consumers.keySet()),
                group ->
                    createRetryTopic(group)
                        .thenCompose(_ -> claimNames(session, group))
                        .thenCompose(_ -> storeMessageModel(group)))
            .thenApply(_ -> response);
    return hasNewGroup
        ? RetryTopicWait.limitWait(gateway, creation, () -> response)
        : CompletableFuture.completedFuture(response);
  }

  /** Asks a broadcast consumer for its own namespace, and then authorizes it again. */
  private void verifyNamespace(ClientSession session, ConsumerData consumer) {
    String group = consumer.groupName();
    if (session.getNamespace().isEmpty()
        || consumer.isClustering()
        || session.getNamespacesByGroup().containsKey(group)) {
      return;
    }
    PomeloException denial = session.getDenialsByGroup().get(group);
    var _ =
        session
            .requestReport(group)
            .thenAccept(
                report -> {
                  // A later heartbeat replaces the denial, and an unregistration removes it.
                  if (report.code() != ResponseCode.SUCCESS
                      || !session.getConnection().isOpen()
                      || !(consumer.equals(session.findConsumer(group))
                          || session.getDenialsByGroup().remove(group, denial))) {
                    return;
                  }
                  session.getNamespacesByGroup().put(group, parseNamespace(report));
                  if (authorizeConsumer(session, consumer)) {
                    addConsumer(session, consumer);
                    RebalanceScheduler.sendNotification(session, group);
                    var _ = claimNames(session, group);
                  } else {
                    removeConsumer(session, group, /* mayReconnect= */ false);
                  }
                });
  }

  /**
   * Claims the unowned topic of a pull consumer, whose heartbeats need not name it. Returns null if
   * {@code pull} needs no claim, or else a future that succeeds even if the claim fails.
   */
  public @Nullable CompletableFuture<?> claimPulledTopic(RemotingRequest pull) {
    TopicNamespaces namespaces = gateway.getNamespaces();
    if (pull.getNamespace().isEmpty()
        || pull.getString("subscription", "").isEmpty()
        || !namespaces.isClaimable(pull.getPrincipal(), pull.getTopic())) {
      return null;
    }
    ClientSession session = getSession(pull);
    ConsumerData consumer = session.findConsumer(pull.getGroup());
    boolean isUndeclaredLitePull =
        consumer == null && (pull.getInt("sysFlag", 0) & LITE_PULL_FLAG) != 0;
    boolean isClustering =
        isUndeclaredLitePull
            ? session.hasQueriedGroupOffset()
            : consumer != null && consumer.isClustering();
    // A report would make a clustering lite-pull consumer store and commit its group's offsets.
    // After a seek it queries no offset, and only its heartbeat shows its message model.
    if (isUndeclaredLitePull && !isClustering && session.mayHaveSought()) {
      return null;
    }
    // Only a report shows whose namespace the shared connection of broadcast consumers states.
    CompletableFuture<String> namespace =
        isClustering
            ? CompletableFuture.completedFuture(pull.getNamespace())
            : session.requestReport(pull.getGroup()).thenApply(SessionRegistry::parseNamespace);
    CompletableFuture<Boolean> claim =
        namespace
            .thenCompose(name -> namespaces.claimTopic(pull.getPrincipal(), name, pull.getTopic()))
            .thenApply(_ -> true);
    return RetryTopicWait.limitWait(gateway, claim, () -> true);
  }

  private static String parseNamespace(RemotingResponse report) {
    return report.bodyParts().stream()
        .flatMap(
            part -> REPORTED_NAMESPACE.matcher(new String(part, StandardCharsets.UTF_8)).results())
        .map(match -> match.group(1))
        .findFirst()
        .orElse("");
  }

  /** A broadcast consumer claims nothing until it has reported its own namespace. */
  private CompletableFuture<?> claimNames(ClientSession session, String group) {
    ConsumerData consumer = session.findConsumer(group);
    if (session.getNamespace().isEmpty() || consumer == null) {
      return CompletableFuture.allOf();
    }
    String namespace =
        session
            .getNamespacesByGroup()
            .getOrDefault(group, consumer.isClustering() ? session.getNamespace() : "");
    TopicNamespaces namespaces = gateway.getNamespaces();
    return LeaderRequests.runForEach(
            List.copyOf(consumer.subscriptionTable().keySet()),
            topic -> namespaces.claimTopic(session.getPrincipal(), namespace, topic))
        .thenCompose(_ -> namespaces.claimGroup(session.getPrincipal(), namespace, group));
  }

  private CompletableFuture<Void> createRetryTopic(String group) {
    String topic = TopicNames.getRetryTopic(group);
    return gateway.getCluster().getMetadataCache().getMetadata().findTopic(topic) != null
        ? CompletableFuture.allOf()
        : gateway.createMissingTopic(topic, 1).thenRun(() -> requestRebalance(group));
  }

  /** Returns whether the last members of {@code group} were all broadcast consumers. */
  public boolean isBroadcastGroup(String group) {
    return gateway
        .getCluster()
        .getMetadataCache()
        .getMetadata()
        .getAttributes()
        .getValues(TopicNames.getRetryTopic(group))
        .containsKey(BROADCAST_ATTRIBUTE);
  }

  private CompletableFuture<Void> storeMessageModel(String group) {
    Set<ClientSession> members = consumersByGroup.get(group);
    if (members == null) {
      return CompletableFuture.allOf();
    }
    boolean isBroadcast =
        members.stream().noneMatch(member -> member.getConsumer(group).isClustering());
    TopicAttributes attributes =
        gateway.getCluster().getMetadataCache().getMetadata().getAttributes();
    if (isBroadcast && attributes.valuesByTopic().size() >= MAX_TOPICS_WITH_ATTRIBUTES) {
      return CompletableFuture.allOf();
    }
    return gateway.storeAttributes(
        TopicNames.getRetryTopic(group), Map.of(BROADCAST_ATTRIBUTE, isBroadcast ? "true" : ""));
  }

  /**
   * A member is assigned its share of every topic's queues, so it must be permitted to read all.
   */
  private boolean authorizeConsumer(ClientSession session, ConsumerData consumer) {
    try {
      session.getPrincipal().checkPermission(Privilege.CONSUMER_GROUP, consumer.groupName());
      TopicNamespaces namespaces = gateway.getNamespaces();
      String namespace =
          session.getNamespacesByGroup().getOrDefault(consumer.groupName(), session.getNamespace());
      namespaces.checkNamespace(namespace, TopicNames.getRetryTopic(consumer.groupName()));
      for (String topic : consumer.subscriptionTable().keySet()) {
        session.getPrincipal().checkPermission(Privilege.CONSUME, topic);
        namespaces.checkNamespace(namespace, topic);
      }
      return true;
    } catch (PomeloException denial) {
      session.getDenialsByGroup().put(consumer.groupName(), denial);
      return false;
    }
  }

  private RemotingResponse handleUnregistration(RemotingRequest request) {
    ClientSession session = getSession(request);
    removeProducer(session, request.getString("producerGroup", ""));
    String group = request.getString("consumerGroup", "");
    session.getDenialsByGroup().remove(group);
    session.getNamespacesByGroup().remove(group);
    removeConsumer(session, group, /* mayReconnect= */ false);
    return RemotingResponse.EMPTY;
  }

  /** The member's route, from another node, can announce a split that the cached metadata lacks. */
  private CompletableFuture<RemotingResponse> handleMemberQuery(RemotingRequest request) {
    ClientSession session = getSession(request);
    String group = request.getGroup();
    CompletableFuture<Void> refresh =
        listConsumers(group).size() > 1 ? gateway.refreshMetadata() : CompletableFuture.allOf();
    return refresh.thenApply(
        _ -> RemotingResponse.ofJson(Map.of("consumerIdList", listMemberIds(session, group))));
  }

  /**
   * Returns the client ids that share the group's queues. A consumer that is missing from the list
   * would drop its queues. After an error it keeps them.
   */
  public List<String> listMemberIds(ClientSession session, String group) {
    PomeloException denial = session.getDenialsByGroup().get(group);
    if (denial != null) {
      throw denial;
    }
    if (session.findConsumer(group) == null) {
      throw new RemotingException(
          ResponseCode.CONSUMER_NOT_ONLINE,
          "this connection has sent no heartbeat for consumer group '" + group + "'");
    }
    if (rebalances.isSuspended(group)) {
      throw new RemotingException(
          ResponseCode.SERVICE_NOT_AVAILABLE,
          "the members of consumer group '" + group + "' keep their queues until a pending split");
    }
    List<ClientSession> members = listConsumers(group);
    List<ClientSession> responsive =
        members.stream().filter(member -> !memberMonitor.isOmitted(member)).toList();
    GroupSubscriptions subscriptions =
        responsive.size() == members.size()
            ? getSubscriptions(group)
            : new GroupSubscriptions(responsive.stream().map(member -> member.getConsumer(group)));
    return responsive.stream()
        .filter(member -> !subscriptions.isSuperseded(member.getConsumer(group)))
        .map(ClientSession::getClientId)
        .distinct()
        .toList();
  }

  private static RemotingResponse checkFilter(RemotingRequest request) {
    SubscriptionData subscription =
        SubscriptionData.fromJson(request.parseBody().path("subscriptionData"));
    TopicFilter.parse(subscription.toExpression());
    return RemotingResponse.EMPTY;
  }

  private void retainGroups(
      ClientSession session, Set<String> producerGroups, Set<String> consumerGroups) {
    for (String group : List.copyOf(session.getProducerGroups())) {
      if (!producerGroups.contains(group)) {
        removeProducer(session, group);
      }
    }
    for (String group : List.copyOf(session.getConsumersByGroup().keySet())) {
      if (!consumerGroups.contains(group)) {
        removeConsumer(session, group, /* mayReconnect= */ false);
      }
    }
  }

  /**
   * A push consumer's start() sends no heartbeat while another is running, but it subscribes to the
   * retry topic, with the client's time as the version. A lite-pull consumer's start() never sends
   * one, and each of its subscriptions has the time of subscribe().
   */
  private long estimateSubscriptionTimeMs(ClientSession session, ConsumerData consumer) {
    long nowMs = gateway.getWallTimeMs();
    if (session.findConsumer(consumer.groupName()) != null) {
      return nowMs;
    }
    String retryTopic = TopicNames.getRetryTopic(consumer.groupName());
    long clientTimeMs =
        consumer.subscriptionTable().values().stream()
            .filter(data -> !consumer.isPushConsumer() || data.topic().equals(retryTopic))
            .mapToLong(SubscriptionData::subVersion)
            .filter(version -> version > 0)
            .min()
            .orElse(nowMs);
    if (gateway.isAwaitingClocks()) {
      // The local clock may be ahead, and a late start would skip messages.
      nowMs = Math.min(nowMs, clientTimeMs);
    }
    long minTimeMs = nowMs - MAX_FIRST_HEARTBEAT_DELAY_MS;
    // A clock that is ahead says nothing about the heartbeat's delay.
    return clientTimeMs > nowMs + MAX_CLOCK_LEAD_MS
        ? minTimeMs
        : Math.clamp(clientTimeMs, minTimeMs, nowMs);
  }

  private void addConsumer(ClientSession session, ConsumerData consumer) {
    session.updateSubscriptionTimes(
        consumer.groupName(),
        consumer.subscriptionTable().keySet(),
        estimateSubscriptionTimeMs(session, consumer));
    ConsumerData previous = session.getConsumersByGroup().put(consumer.groupName(), consumer);
    if (previous == null || !previous.collectExpressions().equals(consumer.collectExpressions())) {
      addMember(consumersByGroup, consumer.groupName(), session);
      if (consumer.isClustering()) {
        memberMonitor.addMember(session);
      }
      handleGroupChange(consumer, previous == null ? List.of() : previous.listSharedFilters());
    }
  }

  private void removeConsumer(ClientSession session, String group, boolean mayReconnect) {
    session.updateSubscriptionTimes(group, Set.of(), 0);
    ConsumerData consumer = session.getConsumersByGroup().remove(group);
    if (consumer != null) {
      removeMember(consumersByGroup, group, session);
      handleGroupChange(consumer, mayReconnect ? List.of() : consumer.listSharedFilters());
    }
  }

  private void handleGroupChange(ConsumerData changedMember, List<MemberFilter> withdrawn) {
    String group = changedMember.groupName();
    cachedSubscriptionsByGroup.remove(group);
    if (changedMember.isClustering() || !withdrawn.isEmpty()) {
      Set<MemberFilter> filters =
          listConsumers(group).stream()
              .flatMap(member -> member.getConsumer(group).listSharedFilters().stream())
              .collect(Collectors.toSet());
      getSharedFilters(group).setLocalFilters(filters, withdrawn);
      requestRebalance(group);
    }
    memberReporter.reportChange();
    rebalances.startMetadataCheck();
  }

  private void removeProducer(ClientSession session, String group) {
    if (session.getProducerGroups().remove(group)) {
      removeMember(producersByGroup, group, session);
      producerListener.accept(group);
    }
  }

  private static void addMember(
      Map<String, Set<ClientSession>> membersByGroup, String group, ClientSession session) {
    membersByGroup.computeIfAbsent(group, _ -> new LinkedHashSet<>()).add(session);
  }

  private static void removeMember(
      Map<String, Set<ClientSession>> membersByGroup, String group, ClientSession session) {
    membersByGroup.computeIfPresent(
        group, (_, members) -> members.remove(session) && members.isEmpty() ? null : members);
  }
}
