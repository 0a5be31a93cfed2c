package io.pomelo.rocketmq;

import io.netty.channel.Channel;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.connector.ConnectorOptions;
import io.pomelo.connector.cluster.BrokerDirectory;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.producer.PauseDetector;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.rocketmq.admin.ConnectionAdminService;
import io.pomelo.rocketmq.admin.GroupAdminService;
import io.pomelo.rocketmq.admin.MessageAdminService;
import io.pomelo.rocketmq.admin.TopicAdminService;
import io.pomelo.rocketmq.cluster.HostMonitor;
import io.pomelo.rocketmq.cluster.RouteService;
import io.pomelo.rocketmq.consumer.AddressedCopies;
import io.pomelo.rocketmq.consumer.ConsumerServices;
import io.pomelo.rocketmq.producer.SendService;
import io.pomelo.rocketmq.remoting.ConnectionBudgets;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingRequest;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.session.SessionRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One node's RocketMQ name server and broker. All of it runs on the event loop of its runtime. */
public final class RocketMqAdapter {
  private final RequestDispatcher dispatcher = new RequestDispatcher();
  private final ConnectionBudgets budgets;
  private final Gateway gateway;
  private final SessionRegistry sessions;
  private final ConsumerServices consumers;
  private final SendService sends;
  private final Drainer drainer;
  private final HostMonitor hosts;
  private int connectionCount;

  public RocketMqAdapter(ClientRuntime runtime, ConnectorOptions options, PauseDetector pauses) {
    budgets = new ConnectionBudgets(options.bufferBytes());
    gateway = options.createGateway(runtime, () -> connectionCount > 0);
    BrokerDirectory brokers = new BrokerDirectory(gateway);
    MessageReader reader = new MessageReader(gateway);
    drainer = new Drainer(gateway, brokers);
    sessions = new SessionRegistry(gateway, options.bufferBytes());
    hosts = new HostMonitor(gateway, sessions::getSilentMemberIds);
    ProducerOptions producerOptions = options.createProducerOptions();
    sends =
        new SendService(
            gateway, brokers, sessions, reader, producerOptions, pauses, options.bufferBytes());
    AddressedCopies copies = new AddressedCopies(gateway, reader, sends::storeCopy);
    consumers =
        new ConsumerServices(gateway, brokers, sessions, reader, copies, options.bufferBytes());

    dispatcher.setRequestCheck(this::checkNamespace);
    sessions.registerHandlers(dispatcher);
    consumers.registerHandlers(dispatcher);
    dispatcher.addPreparation(RequestCode.PULL_MESSAGE, sessions::claimPulledTopic);
    dispatcher.addPreparation(RequestCode.LITE_PULL_MESSAGE, sessions::claimPulledTopic);
    new RouteService(gateway, brokers, sessions::recordRoute).registerHandlers(dispatcher);
    sends.registerHandlers(dispatcher);
    new TopicAdminService(gateway, reader).registerHandlers(dispatcher);
    new GroupAdminService(gateway, sessions, reader, consumers).registerHandlers(dispatcher);
    new ConnectionAdminService(sessions).registerHandlers(dispatcher);
    new MessageAdminService(gateway, reader).registerHandlers(dispatcher);
  }

  /**
   * Loads and links the code of an adapter's start, which on a busy machine would take most of the
   * first request's timeout. {@code runtime} is closed first, so the discarded adapter opens no
   * connection and runs no task.
   */
  public static void preloadClasses(
      ClientRuntime runtime, ConnectorOptions options, PauseDetector pauses) {
    runtime.close();
    var _ = new RocketMqAdapter(runtime, options, pauses);
    RouteService.preloadSerializers();
  }

  /**
   * Starts to serve a client's {@code channel}, which must belong to the adapter's event loop.
   *
   * @param login null on a node without security
   */
  public void serveChannel(Channel channel, @Nullable ConnectionLogin login) {
    connectionCount++;
    channel.closeFuture().addListener(_ -> connectionCount--);
    gateway.startMetadataRefresh();
    hosts.addConnection(RemotingConnection.serveChannel(channel, login, budgets, dispatcher));
  }

  /**
   * Sends and heartbeats make the claims. A route query is not checked, because it may be that of a
   * broadcast consumer with another namespace.
   */
  private void checkNamespace(RemotingRequest request) {
    String namespace = sessions.resolveNamespace(request);
    if (!namespace.isEmpty() && request.getCode() != RequestCode.GET_ROUTEINFO_BY_TOPIC) {
      gateway.getNamespaces().checkNamespace(namespace, request.getTopic());
      if (request.getCode().getAction() == RequestCode.Action.CONSUME) {
        gateway
            .getNamespaces()
            .checkNamespace(namespace, TopicNames.getRetryTopic(request.getGroup()));
      }
    }
  }

  /**
   * Serves producers and consumers for up to {@code drainTime}, and then finishes what they have
   * started. The node must have withdrawn its address from its status, and thus from all routes.
   */
  public CompletableFuture<Void> drainClients(Duration drainTime) {
    return drainer
        .awaitRouteQueries(drainTime, () -> sessions.hasSessions() || sends.hasSenders())
        .thenCompose(
            _ -> {
              sends.refuseFurtherSends();
              CompletableFuture<?> commits = consumers.flushAllCommits();
              return drainer.waitUntil(
                  ConnectorOptions.REQUEST_TIMEOUT,
                  () -> commits.isDone() && budgets.requests().isEmpty());
            });
  }
}
