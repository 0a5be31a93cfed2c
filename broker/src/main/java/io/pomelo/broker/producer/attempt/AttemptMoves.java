package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.MoveParticipant;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.broker.shard.StateParts;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.GlobalRecordId;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
import org.agrona.collections.IntHashSet;

/**
 * Moves what a shard's owner knows about the attempts of its sends, so that a retry or a recall
 * finds the earlier attempts after the move. What is too large for a freeze is sent as eviction
 * marks, which make an answer uncertain but never wrong.
 */
public final class AttemptMoves implements MoveParticipant {
  /** Far longer than the retries of a call take. */
  private static final long CALL_RETENTION_MS = 60_000;

  private final BrokerContext context;
  private final QueueTable queues;
  private final ShardOwnership ownership;
  private final StoredCalls calls;
  private final AttemptOrder order;
  private final TimerAttempts timers;
  private final RecallFences fences;
  private final UnacknowledgedHalves halves;

  AttemptMoves(
      BrokerContext context,
      QueueTable queues,
      ShardOwnership ownership,
      StoredCalls calls,
      AttemptOrder order,
      TimerAttempts timers,
      RecallFences fences,
      UnacknowledgedHalves halves) {
    this.context = context;
    this.queues = queues;
    this.ownership = ownership;
    this.calls = calls;
    this.order = order;
    this.timers = timers;
    this.fences = fences;
    this.halves = halves;
  }

  @Override
  public List<byte[]> exportState(MovingShard shard) {
    long nowMs = context.dispatcher().getCommandTimestampMs();
    LongPredicate isMoving = selectRoutingKeys(shard);
    List<Encodable> movingCalls = new ArrayList<>();
    calls.visitCalls(
        (callId, call) -> {
          if (nowMs - call.storedAtMs() < CALL_RETENTION_MS && isMoving.test(call.routingKey())) {
            movingCalls.add(target -> encodeCall(target, callId, call));
          }
        });
    ByteBuf state = Unpooled.buffer();
    Wire.writeList(state, movingCalls);
    order.exportState(state, nowMs);
    timers.exportState(state, isMoving);
    fences.exportState(state, nowMs);
    // The target ignores those whose transactions it has not imported.
    Wire.writeList(state, halves.listPositions().stream().map(this::getOriginalId).toList());
    order.capturePipelines().encode(state);
    return StateParts.splitBytes(state);
  }

  @Override
  public void importState(MovingShard shard, List<byte[]> parts) {
    if (parts.isEmpty()) {
      return;
    }
    ByteBuf state = StateParts.joinBytes(parts);
    for (int remaining = Wire.readCount(state); remaining > 0; remaining--) {
      importCall(state);
    }
    order.importState(state);
    timers.importState(state);
    fences.importState(state);
    for (GlobalRecordId id : Wire.readList(state, GlobalRecordId::decode)) {
      halves.addImportedHalfMessage(ownership.getImportedIds().findPosition(id, -1));
    }
    if (context.log().getFormatVersion() >= FormatVersion.V5) {
      order.addPipelines(state);
    }
  }

  /** Only the owner may acknowledge or withdraw a timer. The other tables stay true. */
  @Override
  public void discardState(MovingShard shard) {
    timers.removeTimers(selectRoutingKeys(shard));
  }

  /** Returns the id that the sender of a call has received. */
  GlobalRecordId getOriginalId(StoredCalls.Entry call) {
    return call.isImported()
        ? new GlobalRecordId(call.originGroupId(), call.position())
        : new GlobalRecordId(context.groupId(), context.recordIds().toId(call.position()));
  }

  /** Returns where this group has last had the transaction of a call, or -1. */
  long findPosition(StoredCalls.Entry call) {
    return call.isImported()
        ? ownership.findPosition(context, getOriginalId(call))
        : call.position();
  }

  private GlobalRecordId getOriginalId(long position) {
    GlobalRecordId importedId = ownership.getImportedIds().findId(position);
    return importedId == null
        ? new GlobalRecordId(context.groupId(), context.recordIds().toId(position))
        : importedId;
  }

  private void encodeCall(ByteBuf target, UUID callId, StoredCalls.Entry call) {
    Wire.writeUuid(target, callId);
    getOriginalId(call).encode(target);
    target
        .writeLong(call.deliverAtMs())
        .writeLong(call.bornAtMs())
        .writeLong(call.storedAtMs())
        .writeLong(call.routingKey());
  }

  private void importCall(ByteBuf source) {
    UUID callId = Wire.readUuid(source);
    GlobalRecordId id = GlobalRecordId.decode(source);
    StoredCalls.Entry call =
        new StoredCalls.Entry(
            id.recordId(),
            source.readLong(),
            source.readLong(),
            source.readLong(),
            source.readLong(),
            id.groupId());
    StoredCalls.Entry known = calls.findCall(callId);
    if (known == null || known.bornAtMs() <= call.bornAtMs()) {
      calls.addCall(callId, call);
    }
  }

  private LongPredicate selectRoutingKeys(MovingShard shard) {
    IntHashSet queueIds = new IntHashSet();
    shard.queues().forEach(queue -> queueIds.add(queue.sourceQueueId()));
    return routingKey -> {
      TopicMetadata topic = queues.findTopicById(RoutingKey.getTopicId(routingKey));
      if (topic == null) {
        return routingKey == RoutingKey.UNKNOWN;
      }
      long keyHash = RoutingKey.toKeyHash(routingKey);
      QueueRange range = topic.routeKey(keyHash);
      return range.groupId() == context.groupId() && queueIds.contains(range.getQueueId(keyHash));
    };
  }
}
