package io.pomelo.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.controller.Controller;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.producer.LeaderTime;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A real broker and controller, each leading a log without peers. */
final class FuzzedNode implements AutoCloseable {
  final BrokerFixture broker = new BrokerFixture(new BrokerOptions(16 << 20, 1L << 30));

  private final ClusterMetadata initialMetadata = broker.getBroker().getMetadata();
  private final LocalReplicatedLog controllerLog = new LocalReplicatedLog(broker.clock);
  private final long controllerStartPosition = controllerLog.getAppliedPosition();
  private final List<Request> requests = new ArrayList<>();
  private RecordingConnection connection = new RecordingConnection();
  private Controller controller = startController();

  TopicMetadata createTopic(String name, int queueCount) {
    Encodable request =
        new CreateTopicRequest(
            UUID.nameUUIDFromBytes(name.getBytes(UTF_8)), name, queueCount, TopicConfig.DEFAULT);
    dispatchRequest(FrameType.CREATE_TOPIC, Unpooled.wrappedBuffer(Codec.encodeValue(request)));
    applyCommands();
    return controller.getMetadata().getTopic(name);
  }

  void dispatchRequest(FrameType type, ByteBuf body) {
    boolean isAdmitted =
        switch (type) {
          case PRODUCE -> ProduceBodies.repairAndValidate(body);
          case PRODUCE_BEFORE ->
              body.readableBytes() > LeaderTime.SIZE
                  && ProduceBodies.repairAndValidate(
                      body.slice().skipBytes(LeaderTime.SIZE).slice());
          case PRODUCE_ATTEMPTS -> ProduceBodies.isValid(type, body);
          default -> true;
        };
    if (isAdmitted) {
      requests.add(connection.newRequest(type));
      getHandler(type).dispatchRequest(requests.getLast(), body);
    }
  }

  RequestHandler getHandler(FrameType type) {
    return type.getTarget() == FrameType.Target.CONTROLLER ? controller : broker.getBroker();
  }

  void applyCommands() {
    controllerLog.applyCommands(controller);
    controller.poll();
    if (controller.getMetadata().getVersion() > broker.getBroker().getMetadata().getVersion()) {
      broker.updateMetadata(controller.getMetadata());
    }
    broker.runUntilIdle();
  }

  void replaceConnection() {
    broker.closeConnection(connection);
    controller.onConnectionClosed(connection);
    connection = new RecordingConnection();
    requests.clear();
  }

  /** Replays the controller's whole log, and the broker's from its last checkpoint. */
  void restartReplicas() {
    replaceConnection();
    broker.restart();
    controllerLog.setLeader(controller, false);
    controller = startController();
  }

  void assertRequestsAnswered() {
    assertThat(requests)
        .allMatch(
            request ->
                request.type() == FrameType.WATCH_METADATA
                    || connection.takeResponse(request).isPresent(),
            "is answered");
  }

  private Controller startController() {
    Controller started =
        new Controller(controllerLog, Checkpoint.EMPTY, initialMetadata, broker.clock);
    controllerLog.rewindTo(controllerStartPosition);
    controllerLog.applyCommands(started);
    controllerLog.setLeader(started, true);
    return started;
  }

  @Override
  public void close() {
    broker.close();
  }
}
