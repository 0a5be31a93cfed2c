package io.pomelo.peers.rocketmq;

import java.io.Closeable;
import java.io.IOException;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.exception.MQClientException;
import org.apache.rocketmq.remoting.exception.RemotingException;

/** The configuration and error handling that all RocketMQ clients share. */
public final class RocketMqClients {
  private static final int CLOSE_TIMEOUT_SECONDS = 120;

  @FunctionalInterface
  interface ClientCall<T> {
    T call()
        throws MQClientException,
            MQBrokerException,
            RemotingException,
            IOException,
            InterruptedException;
  }

  @FunctionalInterface
  interface ClientAction {
    void run()
        throws MQClientException,
            MQBrokerException,
            RemotingException,
            IOException,
            InterruptedException;
  }

  private RocketMqClients() {}

  /** {@code nameServers} is {@code HOST:PORT[,HOST:PORT...]}. */
  static void configureClient(ClientConfig client, String nameServers) {
    client.setNamesrvAddr(nameServers.replace(',', ';'));
    // Clients with one instance name would share their connections.
    client.setInstanceName(UUID.randomUUID().toString());
  }

  /**
   * Turns a failure of {@code call} into an {@link IllegalStateException} that names {@code
   * operation}.
   */
  static <T> T callUnchecked(String operation, ClientCall<T> call) {
    try {
      return call.call();
    } catch (MQClientException
        | MQBrokerException
        | RemotingException
        | IOException
        | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new IllegalStateException("cannot " + operation + ": " + e, e);
    }
  }

  static void runUnchecked(String operation, ClientAction action) {
    callUnchecked(
        operation,
        () -> {
          action.run();
          return true;
        });
  }

  /** Closes a gRPC client, whose own close() has no timeout and ignores interrupts. */
  public static void closeWithTimeout(Closeable client) {
    FutureTask<Boolean> closing =
        new FutureTask<>(
            () -> {
              client.close();
              return true;
            });
    Thread.ofPlatform().daemon().start(closing);
    try {
      closing.get(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException("cannot close a client: " + e, e);
    }
  }
}
