package io.pomelo.broker.core;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Routes requests and commands ({@link CommandType}) to the components that registered for them.
 */
public final class Dispatcher {
  /** Applies one type of command; see {@link io.pomelo.raft.machine.StateMachine#apply}. */
  @FunctionalInterface
  public interface CommandHandler {
    /** Returns false, with no state changed and no response sent, to be called again later. */
    boolean applyCommand(Command command);
  }

  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Map<FrameType, BiConsumer<Request, ByteBuf>> requestHandlers =
      new EnumMap<>(FrameType.class);
  private final Int2ObjectHashMap<CommandHandler> commandHandlers = new Int2ObjectHashMap<>();
  private final ShardFreeze freeze = new ShardFreeze();
  private final Set<FrameType> deferredTypes = EnumSet.noneOf(FrameType.class);
  private final DeferredRequests deferredRequests = new DeferredRequests();
  private long commandPosition;
  private long commandTimestampMs;

  public Dispatcher(ReplicatedLog log, Proposer proposer) {
    this.log = log;
    this.proposer = proposer;
  }

  /**
   * Registers a handler, which receives the decoded body and refuses a request with a {@link
   * PomeloException}.
   */
  public <T> void registerRequestHandler(
      FrameType type, Function<ByteBuf, T> decoder, BiConsumer<Request, T> handler) {
    BiConsumer<Request, ByteBuf> decodingHandler =
        (request, body) -> handler.accept(request, request.decodeBody(body, decoder));
    if (requestHandlers.put(type, decodingHandler) != null) {
      throw new IllegalStateException("frame type " + type + " has two handlers");
    }
  }

  /** Like {@link #registerRequestHandler}, for a request that followers redirect to the leader. */
  public <T> void registerLeaderHandler(
      FrameType type, Function<ByteBuf, T> decoder, BiConsumer<Request, T> handler) {
    registerRequestHandler(
        type,
        decoder,
        (request, body) -> {
          if (proposer.checkLeadership(request)) {
            handler.accept(request, body);
          }
        });
  }

  public void registerCommandHandler(int commandType, CommandHandler handler) {
    if (commandHandlers.put(commandType, handler) != null) {
      throw new IllegalStateException("command type " + commandType + " has two handlers");
    }
  }

  public ShardFreeze getFreeze() {
    return freeze;
  }

  /** Makes the leader delay requests of {@code type}, in order, while a shard is frozen. */
  public void deferWhileFrozen(FrameType type) {
    deferredTypes.add(type);
  }

  /** Handles the deferred requests once the freeze, or this replica's leadership, has ended. */
  public void resumeDeferredRequests() {
    while (!deferredRequests.isEmpty() && !isDeferring()) {
      deferredRequests.resumeRequest(this::runRequestHandler);
    }
  }

  public void onConnectionClosed(ClientConnection connection) {
    deferredRequests.removeRequests(connection);
  }

  public void handleRequest(Request request, ByteBuf body) {
    if ((isDeferring() || !deferredRequests.isEmpty()) && deferredTypes.contains(request.type())) {
      deferredRequests.addRequest(request, body);
    } else {
      runRequestHandler(request, body);
    }
  }

  private boolean isDeferring() {
    return freeze.isActive() && log.isLeader();
  }

  private void runRequestHandler(Request request, ByteBuf body) {
    BiConsumer<Request, ByteBuf> handler = requestHandlers.get(request.type());
    if (handler == null) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_REQUEST, "a broker does not serve " + request.type() + " frames");
    }
    handler.accept(request, body);
  }

  public boolean applyCommand(int commandType, ByteBuf body, long position, long timestampMs) {
    CommandHandler handler = commandHandlers.get(commandType);
    if (handler == null) {
      throw new IllegalStateException(
          "unknown command type " + commandType + " at log position " + position);
    }
    assert CommandType.getRequiredVersion(commandType) <= log.getFormatVersion()
        : "command type "
            + commandType
            + " would stop a replica of format version "
            + log.getFormatVersion();
    commandPosition = position;
    commandTimestampMs = timestampMs;
    if (!handler.applyCommand(
        new Command(body, position, timestampMs, proposer.findRequest(position)))) {
      return false;
    }
    proposer.takeRequest(position);
    return true;
  }

  /** Returns the position of the command that is being, or was last, applied; 0 before any. */
  public long getCommandPosition() {
    return commandPosition;
  }

  /** Returns the timestamp of the command at {@link #getCommandPosition}. */
  public long getCommandTimestampMs() {
    return commandTimestampMs;
  }
}
