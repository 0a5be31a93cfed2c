package io.pomelo.simulation.workload;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.checker.KeyHistory;
import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.checker.Sender;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The applications of a run, and the state that outlives their processes. */
public final class SimulatedWorkload {
  public static final List<String> TOPICS = List.of("orders", "payments");

  /**
   * The longest delay of a message. Beyond an hour, timers go to coarse buckets that are split
   * later.
   */
  public static final Duration MAX_DELAY = Duration.ofHours(4);

  private static final int RECENT_MESSAGE_COUNT = 1 << 16;
  private static final long START_TIMEOUT_NANOS = 20 * Kernel.SECOND;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final WorkloadSettings settings;
  private final List<String> consumerGroups;
  private final PromiseChecker checker;
  private final HandlerCalls handlerCalls;
  private final AcknowledgementChecker acknowledgementChecker;
  private final TransactionLedger ledger;
  private final TopicAdministrator administrator;
  private final UnorderedGroup unorderedGroup = new UnorderedGroup();
  private final Map<String, KeyHistory> keyHistories = new HashMap<>();
  private final List<ClientMachine> producers = new ArrayList<>();
  private final List<ClientMachine> consumers = new ArrayList<>();
  private final List<ClientMachine> clients = new ArrayList<>();
  private final List<String> failingKeys = new ArrayList<>();
  private final Set<String> acknowledgedProducers = new HashSet<>();
  private int producerProcessCount;
  private boolean isSending = true;

  public SimulatedWorkload(Kernel kernel, SimulatedCluster cluster, WorkloadSettings settings) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.settings = settings;
    consumerGroups =
        IntStream.range(0, settings.consumerGroupCount())
            .mapToObj(index -> "group-" + index)
            .toList();
    checker =
        new PromiseChecker(
            kernel.getRandom().nextInt(),
            consumerGroups,
            () -> Instant.ofEpochMilli(kernel.getWallTimeMs()),
            RECENT_MESSAGE_COUNT);
    handlerCalls = new HandlerCalls(kernel);
    acknowledgementChecker = new AcknowledgementChecker(kernel, cluster);
    ledger = new TransactionLedger(checker);
    administrator = new TopicAdministrator(kernel, this::isSending);
  }

  /**
   * Creates the topics and subscriptions, so that retention protects every message, and starts
   * sending.
   */
  public void startApplications() {
    int queueCount = settings.queuesPerGroup() * cluster.getSettings().groupCount();
    addClient(
        "admin",
        process -> administrator.createTopics(process, TOPICS, queueCount, settings.retention()));
    kernel.runUntil(
        "the topics exist",
        START_TIMEOUT_NANOS,
        () -> TOPICS.stream().allMatch(administrator::hasTopic));
    for (int index = 0; index < consumerGroups.size() * settings.membersPerGroup(); index++) {
      int groupIndex = index % consumerGroups.size();
      consumers.add(
          addClient(
              "consumer-" + index,
              process ->
                  new ConsumerApplication(
                          this,
                          process,
                          consumerGroups.get(groupIndex),
                          message -> recordDelivery(groupIndex, message))
                      .startOrdered()));
    }
    for (int index = 0; index < settings.unorderedMemberCount(); index++) {
      consumers.add(
          addClient(
              "unordered-" + index,
              process ->
                  new ConsumerApplication(
                          this,
                          process,
                          UnorderedGroup.NAME,
                          unorderedGroup::recordUnorderedDelivery)
                      .startUnordered()));
    }
    // An unordered group also subscribes to its retry topic.
    int subscriptionCount =
        consumerGroups.size() * TOPICS.size()
            + (settings.unorderedMemberCount() > 0 ? TOPICS.size() + 1 : 0);
    kernel.runUntil(
        "the subscriptions exist",
        START_TIMEOUT_NANOS,
        () ->
            cluster.allBrokersMatch(
                broker -> broker.getConsumers().getSubscriptionVersion() == subscriptionCount));
    for (int index = 0; index < settings.producerCount(); index++) {
      String name = "producer-" + index;
      producers.add(
          addClient(
              name,
              process ->
                  new ProducerApplication(
                          this,
                          process,
                          new Sender(producerProcessCount++, /* pipelined= */ true),
                          () -> acknowledgedProducers.add(name))
                      .scheduleOperation()));
    }
  }

  public List<ClientMachine> getProducers() {
    return producers;
  }

  public List<ClientMachine> getConsumers() {
    return consumers;
  }

  public List<ClientMachine> getClients() {
    return clients;
  }

  /** Returns the ordered consumer groups, whose deliveries the checker receives. */
  public List<String> getConsumerGroups() {
    return consumerGroups;
  }

  public PromiseChecker getChecker() {
    return checker;
  }

  public HandlerCalls getHandlerCalls() {
    return handlerCalls;
  }

  /** Lets handler calls take seconds for {@code durationNanos}, which excuses all late timers. */
  public void delayHandlerCalls(long durationNanos) {
    long endNanos = kernel.getTimeNanos() + durationNanos;
    var _ = checker.beginMajorityOutage();
    handlerCalls.setMaySleep(() -> kernel.getTimeNanos() < endNanos);
  }

  /** Makes all handlers fail for one busy key until the result is run. */
  public Runnable failKey() {
    String key = drawKey();
    failingKeys.add(key);
    return () -> failingKeys.remove(key);
  }

  /**
   * Gives one topic so small a backlog quota that single messages of a batch are rejected, until
   * the result is run.
   */
  public Runnable limitBacklog() {
    administrator.setBacklogQuota(TOPICS.getLast(), kernel.getRandom().nextLogUniform(100, 20_000));
    return () -> administrator.setBacklogQuota(TOPICS.getLast(), 0);
  }

  /** Returns a condition that holds once every producer has had a further send acknowledged. */
  public BooleanSupplier expectAcknowledgements() {
    acknowledgedProducers.clear();
    return () -> acknowledgedProducers.size() == producers.size();
  }

  /** Starts no further operations. Producers still decide transactions and answer checks. */
  public void stopSending() {
    isSending = false;
  }

  /** Returns whether {@code metadata} reflects every acknowledged topic creation and deletion. */
  public boolean isMetadataCurrent(ClusterMetadata metadata) {
    return administrator.matchesMetadata(metadata);
  }

  /** Returns whether a producer still waits for the result of a call. */
  public boolean hasIncompleteCalls() {
    return producers.stream().anyMatch(ClientMachine::hasIncompleteCalls);
  }

  public boolean areClientsRunning() {
    return clients.stream().allMatch(ClientMachine::isRunning);
  }

  public boolean haveClientsExited() {
    return clients.stream().noneMatch(ClientMachine::isAlive);
  }

  /** Fails the run if a consumer group lacks a message. All queues must have been consumed. */
  public void checkCompleteHistory() {
    checker.reportMissingMessages();
    checkPromises();
    acknowledgementChecker.checkCompleteHistory();
    if (settings.unorderedMemberCount() > 0) {
      unorderedGroup
          .findMismatch()
          .ifPresent(
              id ->
                  kernel.failRun("P1: ordered and unordered consumers disagree on message " + id));
    }
  }

  private void recordDelivery(int groupIndex, ReceivedMessage message) {
    long redeliveryCount = checker.getRedeliveryCount();
    checker.recordDelivery(
        groupIndex,
        new Delivery(
            message.getTopic(),
            message.getKey(),
            message.getQueueIndex(),
            message.getOffset(),
            message.getBody()));
    if (checker.getRedeliveryCount() > redeliveryCount) {
      kernel.getTrace().countEvent(RecoveryPath.MESSAGE_REDELIVERED);
    }
    unorderedGroup.recordOrderedDelivery(message);
    checkPromises();
  }

  private void checkPromises() {
    if (checker.getViolations().getTotalCount() > 0) {
      kernel.failRun(checker.getViolations().getExamples().getFirst());
    }
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  Kernel getKernel() {
    return kernel;
  }

  WorkloadSettings getSettings() {
    return settings;
  }

  AcknowledgementChecker getAcknowledgementChecker() {
    return acknowledgementChecker;
  }

  TransactionLedger getLedger() {
    return ledger;
  }

  public boolean isSending() {
    return isSending;
  }

  boolean isKeyFailing(String key) {
    return failingKeys.contains(key);
  }

  /** Returns a key; a few are far busier than the rest. */
  String drawKey() {
    return "key-" + kernel.getRandom().nextLogUniform(1, settings.keyCount());
  }

  KeyHistory getKeyHistory(String topic, String key) {
    return keyHistories.computeIfAbsent(topic + "/" + key, _ -> checker.createKey(topic, key));
  }

  /** Returns the first process of a new client machine, once it has started. */
  public SimulatedClient startProcess(String name) {
    CompletableFuture<SimulatedClient> process = new CompletableFuture<>();
    addClient(name, process::complete);
    kernel.runUntil(name + " has started", START_TIMEOUT_NANOS, process::isDone);
    return process.join();
  }

  /** Starts an application on a machine that faults can affect. */
  public ClientMachine addClient(String name, Consumer<SimulatedClient> application) {
    clients.add(new ClientMachine(kernel, cluster, name, application));
    return clients.getLast();
  }
}
