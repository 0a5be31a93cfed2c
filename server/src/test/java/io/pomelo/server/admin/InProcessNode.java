package io.pomelo.server.admin;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.Node;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.storage.file.LocalFileSystem;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A node in the test's JVM, with real sockets and threads and an in-memory disk. */
final class InProcessNode implements AutoCloseable {
  static final Path DATA_DIRECTORY = Path.of("/data");

  final Settings settings;
  final NodeClient client;
  final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final MemoryFileSystem fileSystem = new MemoryFileSystem();
  private Node node;

  InProcessNode(int nodeId, int clientPort) {
    settings =
        new Settings()
            .set(Setting.NODE_ID, nodeId)
            .set(Setting.DATA_DIRECTORY, DATA_DIRECTORY)
            .set(Setting.CLIENT_PORT, clientPort)
            .set(Setting.MEMORY_BUDGET, "256MiB")
            .set(Setting.DISK_BUDGET, "256MiB")
            .set(Setting.THREAD_COUNT, 1);
    client = NodeConnector.UNSECURED.createClient(NodeConfig.parse(settings).clientAddress());
  }

  void start() throws IOException {
    node = Node.start(NodeConfig.parse(settings), fileSystem, failures::add);
  }

  void startOnLocalDisk(NodeConfig config) throws IOException {
    node = Node.start(config, new LocalFileSystem(), failures::add);
  }

  NodeStatus fetchStatus() throws IOException {
    return client.fetchStatus(true);
  }

  ClusterMetadata fetchMetadata() throws IOException {
    return ClusterMetadata.EMPTY.applyUpdate(
        MetadataUpdate.decode(
            sendRequest(
                FrameType.GET_METADATA,
                new GetMetadataRequest(ClusterMetadata.EMPTY.getVersion()))));
  }

  ByteBuf sendRequest(FrameType type, Encodable body) throws IOException {
    return client.sendRequest(type, body, Duration.ofSeconds(30));
  }

  @Override
  public void close() {
    if (node != null) {
      node.close();
    }
  }
}
