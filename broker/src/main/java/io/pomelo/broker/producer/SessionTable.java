package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.producer.CloseSessionRequest;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.security.Principal;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens, fences, closes and expires producer sessions. A session's id is the record id of the
 * command that opened it, so no delayed request can recreate an expired session.
 */
public final class SessionTable implements BrokerComponent {
  /** A session expires after this long without a request. */
  static final long IDLE_TIMEOUT_MS = TimeUnit.HOURS.toMillis(1);

  /**
   * Above this count, or their share of memory, the least recently active sessions expire early.
   */
  private static final int MAX_SESSIONS = 200_000;

  /** Above this many remembered rejections in all sessions, the session with the most expires. */
  static final int MAX_REJECTIONS = 1 << 18;

  /** A session with its names and a few remembered responses. */
  private static final int SESSION_BYTES = 640;

  private static final String SECTION = "producer-sessions";

  private final BrokerContext context;
  private final TransactionService transactions;

  private final SessionIndex sessions = new SessionIndex();

  private long rejectionCount;

  public SessionTable(
      BrokerContext context, Checkpoint checkpoint, TransactionService transactions) {
    this.context = context;
    this.transactions = transactions;
    readSessions(checkpoint).forEach(sessions::addSession);
    sessions
        .listSessions()
        .forEach(session -> session.setLastActiveMonotonicMs(context.clock().getMonotonicMs()));
    rejectionCount =
        sessions.listSessions().stream().mapToLong(ProducerSessionState::getRejectionCount).sum();
    // A producer that has outlived a restore may be ahead of its session's sequence.
    context
        .recordIds()
        .addRestoreListener(
            _ -> sessions.listSessions().forEach(session -> removeSession(session.getId())));
    context.memory().addBytes(MemoryUse.SESSIONS, computeBytes());
    context.memory().registerRecount(MemoryUse.SESSIONS, this::computeBytes);
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerRequestHandler(
        FrameType.OPEN_SESSION, OpenSessionRequest::decode, this::handleOpen);
    dispatcher.registerRequestHandler(
        FrameType.CLOSE_SESSION,
        CloseSessionRequest::decode,
        (request, close) ->
            context.proposer().proposeRequest(request, CommandType.CLOSE_SESSION, close));
    dispatcher.registerCommandHandler(CommandType.OPEN_SESSION, this::applyOpen);
    dispatcher.registerCommandHandler(CommandType.CLOSE_SESSION, this::applyClose);
  }

  private static List<ProducerSessionState> readSessions(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    return section == null ? List.of() : Wire.readList(section, ProducerSessionState::decode);
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    context.addSection(builder, SECTION, target -> Wire.writeList(target, sessions.listSessions()));
  }

  /**
   * Throws PERMISSION_DENIED if another credential has opened the session. Returns false if the
   * session may yet be opened, by a command that this replica has not applied.
   */
  public boolean checkSessionAccess(Principal principal, long sessionId) {
    ProducerSessionState session = sessions.findSession(sessionId);
    if (session != null && !session.getCredentialName().equals(principal.getName())) {
      throw principal.newDenial("did not open producer session " + sessionId);
    }
    return session != null
        || sessionId <= context.recordIds().toId(context.dispatcher().getCommandPosition());
  }

  /** Returns the empty string for a session that has no producer group or does not exist. */
  public String getProducerGroup(long sessionId) {
    ProducerSessionState session = sessions.findSession(sessionId);
    return session == null ? "" : session.getProducerGroup();
  }

  @Nullable ProducerSessionState findSession(long sessionId) {
    return sessions.findSession(sessionId);
  }

  /** Returns the session that a command names and marks it active, or refuses the command. */
  @Nullable ProducerSessionState renewSession(Command command, long sessionId) {
    ProducerSessionState session = sessions.findSession(sessionId);
    if (session == null) {
      command.sendError(
          ErrorCode.SESSION_EXPIRED, "producer session " + sessionId + " has expired");
    } else {
      session.setLastActiveMs(command.timestampMs());
      session.setLastActiveMonotonicMs(context.clock().getMonotonicMs());
      sessions.markActive(session);
    }
    return session;
  }

  /** Records how a batch has changed the rejection count of its session, and enforces the limit. */
  void addRejectionCount(int difference) {
    rejectionCount += difference;
    if (rejectionCount > MAX_REJECTIONS) {
      removeSession(
          Collections.max(
                  sessions.listSessions(),
                  Comparator.comparingInt(ProducerSessionState::getRejectionCount))
              .getId());
    }
  }

  static void refuseEpoch(Command command, ProducerSessionState session, int epoch) {
    command.sendError(
        ErrorCode.SESSION_FENCED,
        "producer session "
            + session.getId()
            + " has epoch "
            + session.getEpoch()
            + ", not "
            + epoch);
  }

  private void handleOpen(Request request, OpenSessionRequest open) {
    String credentialName = request.connection().getPrincipal().getName();
    context
        .proposer()
        .proposeRequest(
            request,
            CommandType.OPEN_SESSION,
            target -> {
              open.encode(target);
              Wire.writeString(target, credentialName);
              if (context.log().getFormatVersion() >= FormatVersion.V3) {
                // Timestamps step forward with the clocks, which would make all sessions look idle.
                target.writeLong(
                    sessions.findLatestActivityMs(
                        context.clock().getMonotonicMs() - IDLE_TIMEOUT_MS));
              }
            });
  }

  private boolean applyOpen(Command command) {
    OpenSessionRequest request = OpenSessionRequest.decode(command.body());
    long sessionId = request.sessionId();
    if (sessionId == OpenSessionRequest.NEW_SESSION) {
      String credentialName = Wire.readString(command.body());
      long idleThroughMs = command.body().isReadable() ? command.body().readLong() : Long.MAX_VALUE;
      expireSessions(Math.min(idleThroughMs, command.timestampMs() - IDLE_TIMEOUT_MS - 1));
      sessionId = context.recordIds().toId(command.position());
      context.memory().addBytes(MemoryUse.SESSIONS, SESSION_BYTES);

      sessions.addSession(
          new ProducerSessionState(
              sessionId, request.producerGroup(), credentialName, request.epoch()));
    }
    ProducerSessionState session = renewSession(command, sessionId);
    if (session == null) {
      return true;
    }
    if (request.epoch() < session.getEpoch()) {
      refuseEpoch(command, session, request.epoch());
    } else {
      session.setEpoch(request.epoch());
      command.sendResponse(
          new OpenSessionResponse(sessionId, session.getEpoch(), session.getLastAppliedSequence()));
    }
    return true;
  }

  private boolean applyClose(Command command) {
    ProducerSessionState session =
        removeSession(CloseSessionRequest.decode(command.body()).sessionId());
    if (session != null && !session.getProducerGroup().isEmpty()) {
      transactions.onSessionDisconnected(session.getId());
    }
    command.sendResponse(Encodable.EMPTY);
    return true;
  }

  /**
   * Only opening a session grows the table, so expiring then bounds it with no command of its own.
   */
  private void expireSessions(long idleThroughMs) {
    while (sessions.getSize() > 0
        && (sessions.getOldest().getLastActiveMs() <= idleThroughMs
            || sessions.getSize() >= MAX_SESSIONS
            || context.memory().getFreeBytes(MemoryUse.SESSIONS) < SESSION_BYTES)) {
      removeSession(sessions.getOldest().getId());
    }
  }

  private long computeBytes() {
    return (long) sessions.getSize() * SESSION_BYTES;
  }

  private @Nullable ProducerSessionState removeSession(long sessionId) {
    ProducerSessionState session = sessions.removeSession(sessionId);
    if (session != null) {
      rejectionCount -= session.getRejectionCount();
      context.memory().addBytes(MemoryUse.SESSIONS, -SESSION_BYTES);
    }
    return session;
  }
}
