package io.pomelo.compatibility.latest;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.peers.rocketmq.RocketMqDriver;
import io.pomelo.peers.rocketmq.RocketMqOptions;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The load generator's stock clients, which are stopped on one cluster and started on another. */
final class MovingApplications implements BrokerDriver {
  private static final int TARGET_QUEUE_BASE = 1000;

  private record Position(int queue, long offset) {}

  private final BrokerDriver source;
  private final BrokerDriver target;
  private final List<String> topics = new CopyOnWriteArrayList<>();
  private final List<MovingProducer> producers = new CopyOnWriteArrayList<>();
  private final List<MovingMember> members = new CopyOnWriteArrayList<>();
  private final ReadWriteLock sendLock = new ReentrantReadWriteLock(/* fair= */ true);
  private final Map<ByteBuffer, Position> sourcePositionsByBody = new ConcurrentHashMap<>();
  private final Map<ByteBuffer, Position> targetPositionsByBody = new ConcurrentHashMap<>();
  private volatile boolean isMoved;

  MovingApplications(String sourceAddress, String targetAddress) {
    RocketMqOptions options = new RocketMqOptions().setRouteRefreshInterval(Duration.ofSeconds(1));
    source = new RocketMqDriver(sourceAddress, options);
    target = new RocketMqDriver(targetAddress, options);
  }

  List<String> getTopics() {
    return topics;
  }

  /** The old producers stay connected, to answer RocketMQ's checks of their transactions. */
  void stopApplications() {
    sendLock.writeLock().lock();
    members.forEach(member -> member.client.close());
  }

  void startOnTarget() {
    isMoved = true;
    members.forEach(MovingMember::startClient);
    producers.forEach(MovingProducer::startClient);
    sendLock.writeLock().unlock();
  }

  @Override
  public int getGroupCount() {
    return 1;
  }

  @Override
  public void createTopic(TopicSpec topic) {
    source.createTopic(topic);
    target.createTopic(topic);
    topics.add(topic.name());
  }

  @Override
  public void deleteTopic(String name) {
    source.deleteTopic(name);
  }

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, Predicate<String> checkHandler) {
    MovingProducer producer =
        new MovingProducer(
            () ->
                (isMoved ? target : source).openProducer(producerGroup, sendTimeout, checkHandler));
    producers.add(producer);
    return producer;
  }

  @Override
  public GroupMember startMember(
      String consumerGroup, List<String> memberTopics, DeliveryHandler handler) {
    // A member that started on the source during the switch would stay there.
    sendLock.readLock().lock();
    try {
      MovingMember member =
          new MovingMember(
              () ->
                  (isMoved ? target : source)
                      .startMember(
                          consumerGroup,
                          memberTopics,
                          delivery -> handler.handleDelivery(translatePosition(delivery))));
      members.add(member);
      return member;
    } finally {
      sendLock.readLock().unlock();
    }
  }

  @Override
  public void close() {
    source.close();
    target.close();
  }

  /**
   * The checker requires one position for each message. A message's first copy in the target takes
   * the one that it had in the source; a second copy keeps its own, and so is a violation.
   */
  private Delivery translatePosition(Delivery delivery) {
    ByteBuffer body = ByteBuffer.wrap(delivery.body());
    Position position =
        new Position(delivery.queue() + (isMoved ? TARGET_QUEUE_BASE : 0), delivery.offset());
    Position first =
        (isMoved ? targetPositionsByBody : sourcePositionsByBody)
            .computeIfAbsent(body, _ -> position);
    Position reported =
        first.equals(position) ? sourcePositionsByBody.getOrDefault(body, position) : position;
    return new Delivery(
        delivery.topic(), delivery.key(), reported.queue(), reported.offset(), delivery.body());
  }

  private final class MovingMember implements GroupMember {
    private final Supplier<GroupMember> factory;
    private volatile GroupMember client;

    MovingMember(Supplier<GroupMember> factory) {
      this.factory = factory;
      startClient();
    }

    void startClient() {
      client = factory.get();
    }

    @Override
    public int getAssignedQueueCount() {
      return client.getAssignedQueueCount();
    }

    @Override
    public void throwIfFailed() {
      client.throwIfFailed();
    }

    @Override
    public void close() {
      members.remove(this);
      client.close();
    }
  }

  private final class MovingProducer implements DriverProducer {
    private final Supplier<DriverProducer> factory;
    private final List<DriverProducer> clients = new CopyOnWriteArrayList<>();

    MovingProducer(Supplier<DriverProducer> factory) {
      this.factory = factory;
      startClient();
    }

    void startClient() {
      clients.add(factory.get());
    }

    @Override
    public SendReceipt sendMessage(OutgoingMessage message) {
      return callClient(client -> client.sendMessage(message));
    }

    @Override
    public CompletableFuture<SendReceipt> sendMessageAsync(OutgoingMessage message) {
      return CompletableFuture.completedFuture(sendMessage(message));
    }

    @Override
    public SendReceipt prepareTransaction(List<OutgoingMessage> messages) {
      return callClient(client -> client.prepareTransaction(messages));
    }

    @Override
    public void close() {
      clients.forEach(DriverProducer::close);
    }

    private SendReceipt callClient(Function<DriverProducer, SendReceipt> call) {
      sendLock.readLock().lock();
      try {
        return call.apply(clients.getLast());
      } finally {
        sendLock.readLock().unlock();
      }
    }
  }
}
