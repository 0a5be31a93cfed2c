package io.pomelo.bench.driver;

import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.checker.ViolationType;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The system under test. Implementations and the objects that they return are thread-safe. */
public interface BrokerDriver extends AutoCloseable {
  /** A topic to create; {@code queueCount} is the total over all broker groups. */
  record TopicSpec(String name, int queueCount, @Nullable Duration retention) {}

  /** Processes one delivery. An exception makes the driver deliver it again. */
  @FunctionalInterface
  interface DeliveryHandler {
    void handleDelivery(Delivery delivery) throws InterruptedException;
  }

  /** One member of a consumer group. */
  interface GroupMember extends AutoCloseable {
    int getAssignedQueueCount();

    /** Throws the error that has stopped this member, if any. */
    void throwIfFailed();

    /** Leaves the group, and returns when no handler is running. */
    @Override
    void close();
  }

  int getGroupCount();

  /**
   * Returns the violations that this broker's own guarantees permit, never including {@code LATE}.
   * A report lists them, but they do not fail the run.
   */
  default Set<ViolationType> getToleratedViolations() {
    return Set.of();
  }

  /** Returns the rate of blocking calls, per second, that keeps about a third of a core busy. */
  default int getCallRatePerCarrier() {
    return 8_000;
  }

  void createTopic(TopicSpec topic);

  /** Deletes the topic and its subscriptions, if it exists. */
  void deleteTopic(String name);

  /**
   * Opens a client that shares no connection with another.
   *
   * @param checkHandler answers the broker's check of a transaction id with true for a commit, and
   *     may block; null if the client sends no transaction
   */
  DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, @Nullable Predicate<String> checkHandler);

  /**
   * Ends a producer as a SIGKILL of its process would. It must still be closed, which is all that
   * happens in a driver that cannot do this.
   */
  default void crashProducer(DriverProducer producer) {}

  /** Returns the data directories of the nodes that run on this machine, if they are known. */
  default List<Path> listLocalDataDirectories() {
    return List.of();
  }

  /**
   * Returns an upper bound of how far the clocks that fire timers are ahead of this process's
   * clock. It is empty if they are the same clock, or cannot be read.
   */
  default OptionalLong measureClockLeadMs() {
    return OptionalLong.empty();
  }

  /** Returns the client addresses of the nodes on other machines, if they are known. */
  default List<InetSocketAddress> listRemoteAddresses() {
    return List.of();
  }

  /** Starts an ordered consumer with its own connections, which reads from the earliest message. */
  GroupMember startMember(String consumerGroup, List<String> topics, DeliveryHandler handler);

  @Override
  void close();
}
