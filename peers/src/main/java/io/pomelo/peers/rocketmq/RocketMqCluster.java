package io.pomelo.peers.rocketmq;

import io.pomelo.peers.cluster.PeerCluster;
import io.pomelo.peers.cluster.ServerProcesses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One master and two slaves in controller mode. The name server hosts the only controller. */
public final class RocketMqCluster implements PeerCluster {
  private static final int NAME_SERVER_PORT = 22_000;
  private static final String CONTROLLER_ADDRESS = HOST + ":22001";
  private static final int FIRST_BROKER_PORT = 22_015;

  /** A broker also listens two ports below its client port, and replicates one port above it. */
  private static final int PORTS_PER_BROKER = 10;

  @SuppressWarnings("InlineFormatString")
  private static final String PROXY_CONFIG =
      """
      {"proxyMode": "cluster", "rocketMQClusterName": "peers", "namesrvAddr": "%s",
       "localServeAddr": "127.0.0.1", "grpcServerPort": %d, "remotingListenPort": %d,
       "useEndpointPortFromRequest": true,
       "enableGrpcEpoll": true, "minInvisibleTimeMillsForRecv": 1000}
      """;

  private final ServerProcesses processes;

  public RocketMqCluster(ServerProcesses processes) {
    this.processes = processes;
  }

  @Override
  public void startServers() throws IOException {
    startNameServer();
    try (RocketMqAdmin admin = new RocketMqAdmin(getClientAddress())) {
      // A broker that finds no controller retries only after 5 s.
      processes.waitUntil(
          "the controller's election", () -> admin.hasControllerLeader(CONTROLLER_ADDRESS));
      for (int index = 0; index < BROKER_COUNT; index++) {
        startBroker(index);
      }
      processes.waitUntil(
          "three in-sync brokers",
          () -> admin.countInSyncReplicas(CONTROLLER_ADDRESS) == BROKER_COUNT);
    }
  }

  @Override
  public String getClientAddress() {
    return HOST + ":" + NAME_SERVER_PORT;
  }

  @Override
  public int findLeaderIndex() {
    try (RocketMqAdmin admin = new RocketMqAdmin(getClientAddress())) {
      Collection<String> masters = admin.findMasterAddresses().values();
      return IntStream.range(0, BROKER_COUNT)
          .filter(index -> masters.contains(HOST + ":" + getBrokerPort(index)))
          .findFirst()
          .orElseThrow(() -> new IllegalStateException("no broker is registered as the master"));
    }
  }

  /** Starts a gRPC proxy on each broker's CPUs, and returns their addresses once they listen. */
  public String startProxies() throws IOException {
    List<String> addresses = new ArrayList<>();
    for (int index = 0; index < BROKER_COUNT; index++) {
      int port = getProxyPort(index);
      Path config =
          Files.writeString(
              processes.getDirectory().resolve("proxy-" + index + ".json"),
              PROXY_CONFIG.formatted(getClientAddress(), port, port + 1));
      List<String> arguments = buildJavaArguments("org.apache.rocketmq.proxy.ProxyStartup", config);
      arguments.set(arguments.indexOf("-c"), "-pc");
      processes.startBesideBroker(index, "proxy-" + index, arguments);
      addresses.add(HOST + ":" + port);
    }
    processes.waitUntil(
        "the proxies",
        () -> {
          for (int index = 0; index < BROKER_COUNT; index++) {
            new Socket(InetAddress.getLoopbackAddress(), getProxyPort(index)).close();
          }
          return true;
        });
    return String.join(",", addresses);
  }

  private static int getProxyPort(int index) {
    return getBrokerPort(index) + 3;
  }

  private void startNameServer() throws IOException {
    Path config =
        processes.writeConfig(
            "name-server",
            Map.of(
                "bindAddress",
                HOST,
                "listenPort",
                NAME_SERVER_PORT,
                "enableControllerInNamesrv",
                true,
                "controllerDLegerGroup",
                "controller",
                "controllerDLegerPeers",
                "n0-" + CONTROLLER_ADDRESS,
                "controllerDLegerSelfId",
                "n0",
                "controllerStorePath",
                processes.getDirectory().resolve("controller"),
                "scanNotActiveBrokerInterval",
                1000));
    processes.startAuxiliary(
        "name-server", buildJavaArguments("org.apache.rocketmq.namesrv.NamesrvStartup", config));
  }

  private void startBroker(int index) throws IOException {
    Path config =
        processes.writeBrokerConfig(
            index,
            getClass(),
            Map.of(
                "namesrvAddr",
                getClientAddress(),
                "controllerAddr",
                CONTROLLER_ADDRESS,
                "bindAddress",
                HOST,
                "brokerIP1",
                HOST,
                "brokerIP2",
                HOST,
                "listenPort",
                getBrokerPort(index),
                "haListenPort",
                getBrokerPort(index) + 1,
                "storePathRootDir",
                processes.getDataDirectory(index)));
    List<String> arguments = buildJavaArguments("org.apache.rocketmq.broker.BrokerStartup", config);
    // Not for the controller, whose request codes exceed the binary format's 16 bits.
    arguments.addFirst("-Drocketmq.serialize.type=ROCKETMQ");
    processes.startBroker(index, arguments);
  }

  /** Returns the JVM arguments of the server with {@code mainClass} and the file {@code config}. */
  public List<String> buildJavaArguments(String mainClass, Path config) {
    List<String> arguments = new ArrayList<>();
    for (String openedPackage :
        List.of("java.lang", "java.nio", "sun.nio.ch", "jdk.internal.ref", "jdk.internal.misc")) {
      arguments.add("--add-opens=java.base/" + openedPackage + "=ALL-UNNAMED");
    }
    Collections.addAll(
        arguments,
        "-Drocketmq.home.dir=" + processes.getDirectory(),
        "-Dio.netty.leakDetection.level=disabled",
        // The broker throws and catches an exception for every message without a priority.
        "-XX:-StackTraceInThrowable",
        mainClass,
        "-c",
        config.toString());
    return arguments;
  }

  private static int getBrokerPort(int index) {
    return FIRST_BROKER_PORT + index * PORTS_PER_BROKER;
  }
}
