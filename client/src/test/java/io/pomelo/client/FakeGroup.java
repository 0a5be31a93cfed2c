package io.pomelo.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.producer.CloseSessionRequest;
import io.pomelo.protocol.producer.OpenSessionRequest;
import io.pomelo.protocol.producer.OpenSessionResponse;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.protocol.producer.ProduceResponse.Rejection;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.protocol.transaction.DecideTransactionsResponse;
import io.pomelo.protocol.transaction.GrantCheckCreditsRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The replicated state of a broker group, reduced to what the wire protocol promises producers. */
final class FakeGroup {
  record StoredRecord(
      long position, int queueId, int flags, long deliverAtMs, String key, String body) {}

  private static final class Session {
    final List<ProduceResponse> responses = new ArrayList<>();
    final Map<String, Long> rejectionSequences = new HashMap<>();
    int epoch;
  }

  final List<StoredRecord> records = new ArrayList<>();
  final Map<Long, Boolean> decisions = new HashMap<>();
  Predicate<StoredRecord> rejectionFilter = storedRecord -> false;
  int leaderId;
  long term = 1;
  int checkCredits;

  private final Map<Long, Session> sessions = new HashMap<>();
  private long nextPosition = 4096;

  FakeGroup(int leaderId) {
    this.leaderId = leaderId;
  }

  /** Starts a term; -1 leaves it without a leader. */
  void electLeader(int nodeId) {
    leaderId = nodeId;
    term++;
    checkCredits = 0;
  }

  void expireSessions() {
    sessions.clear();
  }

  int getSessionCount() {
    return sessions.size();
  }

  List<String> listBodies() {
    return records.stream().map(StoredRecord::body).toList();
  }

  /** Returns the response to a request that has reached the leader, or throws its error. */
  Encodable applyRequest(FrameType type, ByteBuf body) {
    return switch (type) {
      case OPEN_SESSION -> openSession(OpenSessionRequest.decode(body));
      case PRODUCE -> storeBatch(ProduceBatch.decode(validateBatch(body)), body);
      case DECIDE_TRANSACTIONS ->
          new DecideTransactionsResponse(
              DecideTransactionsRequest.decode(body).decisions().stream()
                  .map(this::decideTransaction)
                  .toList());
      case CLOSE_SESSION -> {
        sessions.remove(CloseSessionRequest.decode(body).sessionId());
        yield Encodable.EMPTY;
      }
      case GRANT_CHECK_CREDITS -> {
        checkCredits = GrantCheckCreditsRequest.decode(body).credits();
        yield Encodable.EMPTY;
      }
      case DECIDE_MOVED_TRANSACTIONS ->
          new DecideTransactionsResponse(
              Collections.nCopies(
                  OwnerRequest.decode(body).items().size(), ErrorCode.TRANSACTION_NOT_FOUND));
      default -> throw new AssertionError("unexpected request " + type);
    };
  }

  private static ByteBuf validateBatch(ByteBuf body) {
    assertThatCode(() -> ProduceBatch.validate(body)).doesNotThrowAnyException();
    return body;
  }

  private OpenSessionResponse openSession(OpenSessionRequest request) {
    long sessionId = request.sessionId();
    if (sessionId == OpenSessionRequest.NEW_SESSION) {
      sessionId = nextPosition++;
      sessions.put(sessionId, new Session());
    }
    Session session = getSession(sessionId, request.epoch());
    session.epoch = request.epoch();
    return new OpenSessionResponse(sessionId, session.epoch, session.responses.size());
  }

  private Session getSession(long sessionId, int epoch) {
    Session session = sessions.get(sessionId);
    if (session == null) {
      throw new PomeloException(ErrorCode.SESSION_EXPIRED, "the session has expired");
    }
    if (epoch < session.epoch) {
      throw new PomeloException(ErrorCode.SESSION_FENCED, "the epoch has ended");
    }
    return session;
  }

  private ProduceResponse storeBatch(ProduceBatch batch, ByteBuf body) {
    Session session = getSession(batch.sessionId(), batch.epoch());
    assertThat(batch.epoch()).isEqualTo(session.epoch);
    assertThat(batch.sequence() - batch.acknowledgedSequence())
        .isBetween(1L, (long) ProduceBatch.MAX_UNANSWERED_BATCHES);
    if (batch.sequence() <= session.responses.size()) {
      return session.responses.get((int) batch.sequence() - 1);
    }
    if (batch.sequence() > session.responses.size() + 1) {
      throw new PomeloException(ErrorCode.OUT_OF_ORDER_SEQUENCE, "a sequence is missing");
    }
    session
        .rejectionSequences
        .values()
        .removeIf(sequence -> sequence <= batch.acknowledgedSequence());
    long firstPosition = nextPosition;
    List<Rejection> rejections = new ArrayList<>();
    for (int i = 0; i < batch.recordCount(); i++) {
      StoredRecord storedRecord = readRecord(body);
      if (session.rejectionSequences.containsKey(storedRecord.key())) {
        rejections.add(new Rejection(i, ErrorCode.PREDECESSOR_REJECTED, "predecessor rejected"));
      } else if (rejectionFilter.test(storedRecord)) {
        session.rejectionSequences.put(storedRecord.key(), batch.sequence());
        rejections.add(new Rejection(i, ErrorCode.KEY_BACKLOG_FULL, "the key's backlog is full"));
      } else {
        records.add(storedRecord);
      }
    }
    ProduceResponse response = new ProduceResponse(firstPosition, rejections);
    session.responses.add(response);
    return response;
  }

  private StoredRecord readRecord(ByteBuf body) {
    ByteBuf bytes = body.readSlice(MessageRecord.getSize(body, body.readerIndex()));
    long position = nextPosition;
    nextPosition += bytes.readableBytes();
    return new StoredRecord(
        position,
        MessageRecord.getQueueId(bytes, 0),
        MessageRecord.getFlags(bytes, 0),
        MessageRecord.getDeliverAtMs(bytes, 0),
        MessageRecord.getKey(bytes, 0),
        new String(MessageRecord.getBody(bytes, 0), UTF_8).stripTrailing());
  }

  private ErrorCode decideTransaction(DecideTransactionsRequest.Decision decision) {
    if (records.stream().noneMatch(stored -> stored.position() == decision.position())) {
      return ErrorCode.TRANSACTION_NOT_FOUND;
    }
    decisions.putIfAbsent(decision.position(), decision.commit());
    return decisions.get(decision.position()) == decision.commit()
        ? ErrorCode.NONE
        : ErrorCode.TRANSACTION_CONFLICT;
  }
}
