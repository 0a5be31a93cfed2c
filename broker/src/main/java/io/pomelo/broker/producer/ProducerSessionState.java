package io.pomelo.broker.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.producer.ProduceResponse;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated state that makes one producer's retries idempotent and keeps them in order. */
final class ProducerSessionState implements Encodable {
  private final long id;
  private final String producerGroup;
  private final String credentialName;

  /** The responses to the newest batches; the last one belongs to {@code lastAppliedSequence}. */
  private final ArrayDeque<ProduceResponse> responses = new ArrayDeque<>();

  /** The sequence of each order key's rejection, until the producer has seen that rejection. */
  private final NavigableMap<Long, Long> rejectedKeys = new TreeMap<>();

  private int epoch;
  private int rejectedRecordCount;

  /** The size of {@link #rejectedKeys}, which saves each batch a cache miss. */
  private int rejectedKeyCount;

  private long lastAppliedSequence;
  private long lastActiveMs;

  /** When this replica applied or loaded the last activity. It is not replicated. */
  private long lastActiveMonotonicMs;

  // The links of the SessionIndex.
  @Nullable ProducerSessionState older;
  @Nullable ProducerSessionState newer;

  ProducerSessionState(long id, String producerGroup, String credentialName, int epoch) {
    this.id = id;
    this.producerGroup = producerGroup;
    this.credentialName = credentialName;
    this.epoch = epoch;
  }

  static ProducerSessionState decode(ByteBuf source) {
    ProducerSessionState session =
        new ProducerSessionState(
            source.readLong(), Wire.readString(source), Wire.readString(source), source.readInt());
    session.lastAppliedSequence = source.readLong();
    session.lastActiveMs = source.readLong();
    Wire.readList(source, ProduceResponse::decode).forEach(session::endBatch);
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      session.rejectedKeys.put(source.readLong(), source.readLong());
    }
    session.rejectedKeyCount = session.rejectedKeys.size();
    return session;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target.writeLong(id), producerGroup);
    Wire.writeString(target, credentialName);
    target.writeInt(epoch).writeLong(lastAppliedSequence).writeLong(lastActiveMs);
    Wire.writeList(target, responses);
    Wire.writeVarInt(target, rejectedKeys.size());
    rejectedKeys.forEach((orderKey, sequence) -> target.writeLong(orderKey).writeLong(sequence));
  }

  long getId() {
    return id;
  }

  /** Returns the credential that opened the session; empty for a trusted principal. */
  String getCredentialName() {
    return credentialName;
  }

  String getProducerGroup() {
    return producerGroup;
  }

  int getEpoch() {
    return epoch;
  }

  void setEpoch(int epoch) {
    this.epoch = epoch;
  }

  long getLastAppliedSequence() {
    return lastAppliedSequence;
  }

  long getLastActiveMs() {
    return lastActiveMs;
  }

  void setLastActiveMs(long lastActiveMs) {
    this.lastActiveMs = lastActiveMs;
  }

  long getLastActiveMonotonicMs() {
    return lastActiveMonotonicMs;
  }

  void setLastActiveMonotonicMs(long lastActiveMonotonicMs) {
    this.lastActiveMonotonicMs = lastActiveMonotonicMs;
  }

  /** Returns the original response to the applied batch {@code sequence}, if it is still kept. */
  Optional<ProduceResponse> findResponse(long sequence) {
    long firstSequence = lastAppliedSequence - responses.size() + 1;
    return sequence < firstSequence
        ? Optional.empty()
        : responses.stream().skip(sequence - firstSequence).findFirst();
  }

  /** Begins the next batch, and forgets the outcomes that the producer has seen. */
  void beginBatch(long acknowledgedSequence) {
    long keptCount =
        Math.clamp(
            lastAppliedSequence - acknowledgedSequence, 0, ProduceBatch.MAX_UNANSWERED_BATCHES - 1);
    while (responses.size() > keptCount) {
      ProduceResponse forgotten = responses.remove();
      if (rejectedRecordCount > 0) {
        rejectedRecordCount -= forgotten.rejections().size();
      }
    }
    if (rejectedKeyCount > 0) {
      rejectedKeys.values().removeIf(sequence -> sequence <= acknowledgedSequence);
      rejectedKeyCount = rejectedKeys.size();
    }
    lastAppliedSequence++;
  }

  void endBatch(ProduceResponse response) {
    responses.add(response);
    rejectedRecordCount += response.rejections().size();
  }

  /** Returns the number of rejected records and keys that the session keeps in memory. */
  int getRejectionCount() {
    return rejectedRecordCount + rejectedKeyCount;
  }

  boolean isKeyRejected(long orderKey) {
    return rejectedKeyCount > 0 && rejectedKeys.containsKey(orderKey);
  }

  /** Keeps a key's first rejection, so a producer that never pauses still gets past it. */
  void rejectKey(long orderKey) {
    rejectedKeys.putIfAbsent(orderKey, lastAppliedSequence);
    rejectedKeyCount = rejectedKeys.size();
  }
}
