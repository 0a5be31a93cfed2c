package io.pomelo.broker.producer.attempt;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.MemoryAccounting;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.producer.AcknowledgedAttempt;
import io.pomelo.protocol.producer.AttemptIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The latest recalls. Each refuses the earlier attempts of its call that arrive after it. */
final class RecallFences {
  /** A fence with its map entry, and in a checkpoint's copy. */
  private static final int FENCE_BYTES = 192;

  private static final int MAX_FENCES = 1 << 17;

  /** Without an order key, a fence applies to every shard of its topic. */
  private record Fence(int topicId, AcknowledgedAttempt attempt) implements Encodable {
    static Fence decode(ByteBuf source) {
      return new Fence(source.readInt(), AcknowledgedAttempt.decode(source));
    }

    /**
     * A later born time or request id shows another call, even after a restart or a clock step of
     * the client.
     */
    boolean coversAttempt(AttemptIdentity identity, long bornAtMs) {
      return identity.mayPrecede(attempt.identity()) && bornAtMs <= attempt.bornAtMs();
    }

    @Override
    public void encode(ByteBuf target) {
      attempt.encode(target.writeInt(topicId));
    }
  }

  private final MemoryAccounting memory;

  /** The oldest fence is the first. */
  private final SequencedMap<UUID, Fence> fencesByFingerprint = new LinkedHashMap<>();

  /** The born times of evicted fences. */
  private final SenderMarks evictions = new SenderMarks();

  RecallFences(MemoryAccounting memory) {
    this.memory = memory;
  }

  boolean isFenced(AttemptIdentity identity, long bornAtMs) {
    Fence fence = fencesByFingerprint.get(identity.fingerprint());
    return fence != null && fence.coversAttempt(identity, bornAtMs);
  }

  /** Returns whether a fence would cover the attempt if the client's clock had been set back. */
  boolean precedesRecalledRequest(AttemptIdentity identity) {
    Fence fence = fencesByFingerprint.get(identity.fingerprint());
    return fence != null && identity.mayPrecede(fence.attempt().identity());
  }

  /** Returns whether an evicted fence may have covered the attempt. */
  boolean mayHaveBeenFenced(AttemptIdentity identity, long bornAtMs) {
    return bornAtMs <= evictions.getMarkMs(identity.senderId());
  }

  void addFence(int topicId, AcknowledgedAttempt attempt, long timestampMs) {
    if (isFenced(attempt.identity(), attempt.bornAtMs())) {
      return;
    }
    Fence fence = new Fence(topicId, attempt);
    Fence replaced = insertFence(fence);
    if (replaced != null
        && !fence.coversAttempt(replaced.attempt().identity(), replaced.attempt().bornAtMs())) {
      markEvicted(evictions, replaced, timestampMs);
    }
    long maxCount =
        Math.min(memory.getLimitBytes(MemoryUse.SEND_ATTEMPTS) / 2 / FENCE_BYTES, MAX_FENCES);
    while (fencesByFingerprint.size() > maxCount) {
      markEvicted(
          evictions,
          Objects.requireNonNull(fencesByFingerprint.pollFirstEntry()).getValue(),
          timestampMs);
      memory.addBytes(MemoryUse.SEND_ATTEMPTS, -FENCE_BYTES);
    }
  }

  /** A late attempt may still reach a new topic of the same name, so the marks remain. */
  void evictFences(int topicId, long timestampMs) {
    for (Fence fence : List.copyOf(fencesByFingerprint.values())) {
      if (fence.topicId() == topicId) {
        fencesByFingerprint.remove(fence.attempt().identity().fingerprint());
        markEvicted(evictions, fence, timestampMs);
        memory.addBytes(MemoryUse.SEND_ATTEMPTS, -FENCE_BYTES);
      }
    }
  }

  long computeBytes() {
    return (long) FENCE_BYTES * fencesByFingerprint.size();
  }

  Encodable captureState() {
    List<Fence> fences = List.copyOf(fencesByFingerprint.values());
    Encodable marks = evictions.captureState();
    return target -> {
      Wire.writeList(target, fences);
      marks.encode(target);
    };
  }

  void restoreState(ByteBuf source) {
    Wire.readList(source, Fence::decode).forEach(this::insertFence);
    evictions.restoreState(source);
  }

  /**
   * Writes all fences as if they were evicted, so the target probes the attempts that they cover.
   */
  void exportState(ByteBuf target, long timestampMs) {
    SenderMarks marks = new SenderMarks();
    marks.raiseMarks(evictions);
    fencesByFingerprint.values().forEach(fence -> markEvicted(marks, fence, timestampMs));
    marks.captureState().encode(target);
  }

  void importState(ByteBuf source) {
    evictions.importState(source);
  }

  private @Nullable Fence insertFence(Fence fence) {
    Fence replaced = fencesByFingerprint.putLast(fence.attempt().identity().fingerprint(), fence);
    memory.addBytes(MemoryUse.SEND_ATTEMPTS, replaced == null ? FENCE_BYTES : 0);
    return replaced;
  }

  /** The bound keeps an edited handle, or one wrong clock, from causing probes forever. */
  private static void markEvicted(SenderMarks marks, Fence fence, long timestampMs) {
    marks.raiseMark(
        fence.attempt().identity().senderId(),
        Math.min(fence.attempt().bornAtMs(), timestampMs + TimerAttempts.MAX_CALL_DURATION_MS));
  }
}
