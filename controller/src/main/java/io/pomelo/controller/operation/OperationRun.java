package io.pomelo.controller.operation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.Operation;
import io.pomelo.controller.metadata.OperationUpdate;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.operation.ProgressStepRequest;
import io.pomelo.raft.machine.Proposer;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's work on one operation between two of its updates. It waits for one thing at a time,
 * runs continuations only from {@link #poll}, and ends by proposing one {@link OperationUpdate}.
 */
final class OperationRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(OperationRun.class);

  /** Outlasts a freeze. */
  private static final long LAYOUT_RETRY_DELAY_MS = 1000;

  interface Wait {
    /** Returns the continuation once the wait has ended. */
    @Nullable Runnable poll(NodeRequestSender sender);

    String describeCause();
  }

  private final Operation operation;
  private final MetadataCatalog catalog;
  private final Proposer proposer;
  private final Clock clock;
  private final NodeRequestSender sender;
  private @Nullable Wait currentWait;

  OperationRun(
      Operation operation,
      MetadataCatalog catalog,
      Proposer proposer,
      Clock clock,
      NodeRequestSender sender) {
    this.sender = sender;
    this.operation = operation;
    this.catalog = catalog;
    this.proposer = proposer;
    this.clock = clock;
  }

  Operation getOperation() {
    return operation;
  }

  ClusterMetadata getMetadata() {
    return catalog.getMetadata();
  }

  long getWallTimeMs() {
    return clock.getWallTimeMs();
  }

  /** Returns what {@link #saveProgress} has stored, or null before the first update. */
  <T> @Nullable T readProgress(Function<ByteBuf, T> decoder) {
    return operation.progress().length == 0
        ? null
        : decoder.apply(Unpooled.wrappedBuffer(operation.progress()));
  }

  String describeWait() {
    return currentWait == null ? "" : currentWait.describeCause();
  }

  void poll() {
    while (currentWait != null) {
      Runnable continuation = currentWait.poll(sender);
      if (continuation == null) {
        return;
      }
      currentWait = null;
      continuation.run();
    }
  }

  void beginWait(Wait wait) {
    currentWait = wait;
  }

  void awaitCondition(String cause, BooleanSupplier condition, Runnable continuation) {
    currentWait =
        new Wait() {
          @Override
          public @Nullable Runnable poll(NodeRequestSender sender) {
            return condition.getAsBoolean() ? continuation : null;
          }

          @Override
          public String describeCause() {
            return cause;
          }
        };
  }

  /**
   * Continues once the topic no longer has the layout that a broker group has refused, or after a
   * delay, because a freeze that ends without a handover leaves the layout unchanged.
   */
  void awaitLayoutChange(String topicName, long layoutVersion, Runnable continuation) {
    long retryMs = clock.getMonotonicMs() + LAYOUT_RETRY_DELAY_MS;
    awaitCondition(
        "the end of a move of topic '" + topicName + "'",
        () -> {
          TopicMetadata topic = getMetadata().findTopic(topicName);
          return topic == null
              || topic.layoutVersion() != layoutVersion
              || clock.getMonotonicMs() >= retryMs;
        },
        continuation);
  }

  /**
   * Repeats an idempotent request until the group's leader has answered it.
   *
   * @param responseHandler decodes the borrowed response, and returns the continuation
   * @param finalErrors the errors that end the call, as does GROUP_NOT_FOUND once the group has
   *     been removed
   */
  void callGroup(
      int groupId,
      FrameType type,
      Encodable body,
      Function<ByteBuf, Runnable> responseHandler,
      Set<ErrorCode> finalErrors,
      Consumer<Outcome> errorHandler) {
    currentWait = new GroupCall(groupId, type, body, responseHandler, finalErrors, errorHandler);
  }

  /**
   * Runs a step that the operation's progress must already hold, so that a new leader repeats it.
   */
  void runStep(ProgressStep step, Consumer<Outcome> outcomeHandler) {
    callGroup(
        step.groupId(),
        FrameType.RUN_PROGRESS_STEP,
        new ProgressStepRequest(operation.stepId(), step.change()),
        body -> {
          Outcome outcome = Outcome.decode(body);
          return () -> outcomeHandler.accept(outcome);
        },
        Set.of(),
        outcomeHandler);
  }

  /** Sends a request whose loss is harmless to each node of a group. */
  void notifyGroup(int groupId, FrameType type, Encodable body) {
    getMetadata()
        .listGroupNodes(groupId)
        .forEach(
            node ->
                sender.sendRequest(node.nodeId(), type, body, NodeRequestSender.IGNORE_OUTCOME));
  }

  void saveProgress(int completedCount, Encodable progress) {
    proposeUpdate(completedCount, progress, null, null);
  }

  void succeed(String result) {
    proposeUpdate(
        operation.request().countItems(),
        Encodable.EMPTY,
        new Outcome(ErrorCode.NONE, result),
        null);
  }

  void fail(int completedCount, Outcome failure) {
    proposeUpdate(completedCount, Encodable.EMPTY, failure, null);
  }

  /** The parameters are those of an {@link OperationUpdate}. */
  void proposeUpdate(
      int completedCount,
      Encodable progress,
      @Nullable Outcome outcome,
      @Nullable NodeMetadata node) {
    if (outcome != null && !outcome.isSuccess()) {
      LOGGER.warn(
          "Operation {} of {} has failed: {}",
          operation.getId(),
          operation.request().describeSubject(),
          outcome.message());
    }
    ByteBuf buffer = Unpooled.buffer();
    progress.encode(buffer);
    proposer.proposeCommand(
        OperationUpdate.COMMAND_TYPE,
        new OperationUpdate(
            operation.stepId(), completedCount, ByteBufUtil.getBytes(buffer), outcome, node));
  }

  private final class GroupCall implements Wait {
    private final int groupId;
    private final FrameType type;
    private final Encodable body;
    private final Function<ByteBuf, Runnable> responseHandler;
    private final Set<ErrorCode> finalErrors;
    private final Consumer<Outcome> errorHandler;
    private @Nullable LeaderCall call;
    private long topologyVersion;
    private @Nullable Runnable continuation;

    GroupCall(
        int groupId,
        FrameType type,
        Encodable body,
        Function<ByteBuf, Runnable> responseHandler,
        Set<ErrorCode> finalErrors,
        Consumer<Outcome> errorHandler) {
      this.groupId = groupId;
      this.type = type;
      this.body = body;
      this.responseHandler = responseHandler;
      this.finalErrors = finalErrors;
      this.errorHandler = errorHandler;
    }

    @Override
    public @Nullable Runnable poll(NodeRequestSender sender) {
      if (continuation != null) {
        return continuation;
      }
      Topology topology = getMetadata().getTopology();
      if (call == null || topologyVersion != topology.version()) {
        if (topology.findGroup(groupId) == null) {
          return () ->
              errorHandler.accept(
                  new Outcome(
                      ErrorCode.GROUP_NOT_FOUND, "broker group " + groupId + " was removed"));
        }
        topologyVersion = topology.version();
        call =
            new LeaderCall(
                topology.listGroupNodes(groupId),
                clock,
                response -> continuation = responseHandler.apply(response));
      }
      PomeloException failure = call.getLastFailure();
      if (failure != null && finalErrors.contains(failure.getErrorCode())) {
        return () -> errorHandler.accept(Outcome.fromFailure(failure));
      }
      call.sendIfDue(sender, type, () -> body);
      return null;
    }

    @Override
    public String describeCause() {
      PomeloException failure = call == null ? null : call.getLastFailure();
      return "broker group " + groupId + (failure == null ? "" : ": " + failure.getMessage());
    }
  }
}
