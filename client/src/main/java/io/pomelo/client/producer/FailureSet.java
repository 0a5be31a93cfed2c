package io.pomelo.client.producer;

import io.pomelo.client.Message;
import io.pomelo.client.SendRefusedException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Failed sends whose futures are about to complete, in call order, and their keys. A key is refused
 * until its first failure is visible to the application: a send called before that would leave an
 * unnoticed gap, while a send called after it may be the application's retry.
 */
final class FailureSet {
  private record OrderKey(String topic, long keyHash) {
    OrderKey(Message message) {
      this(message.getTopic(), message.getContent().getKeyHash());
    }
  }

  private final List<PendingSend> sends = new ArrayList<>();
  private final Map<OrderKey, PendingSend> firstFailures = new HashMap<>();

  /** One refusal per cause, because an outage can fail 100,000 successors at once. */
  private final Map<PomeloException, PomeloException> refusalsByCause = new HashMap<>();

  /** Adds a send whose failure is set. */
  void addSend(PendingSend send) {
    sends.add(send);
    for (Message message : send.getMessages()) {
      if (message.getContent().getKeyHash() != KeyHash.NO_KEY) {
        firstFailures.putIfAbsent(new OrderKey(message), send);
      }
    }
  }

  /** Fails and adds {@code send} if it shares a key with a failed send, and returns whether so. */
  boolean addIfSuccessor(PendingSend send) {
    PomeloException refusal = findRefusal(send);
    if (refusal != null) {
      send.setFailure(refusal);
      addSend(send);
    }
    return refusal != null;
  }

  /** Returns the failure for a send that shares a key with an unreported failure, or null. */
  @Nullable PomeloException findRefusal(PendingSend send) {
    for (Message message : send.getMessages()) {
      PendingSend predecessor = firstFailures.get(new OrderKey(message));
      if (predecessor != null && !predecessor.isFailureReported()) {
        return refusalsByCause.computeIfAbsent(
            Objects.requireNonNull(predecessor.getFailure()), FailureSet::createRefusal);
      }
    }
    return null;
  }

  /** Completes the futures. This runs users' callbacks, so the buffer's lock must not be held. */
  void reportFailures() {
    sends.forEach(PendingSend::reportFailure);
  }

  private static PomeloException createRefusal(PomeloException cause) {
    return cause.getErrorCode() == ErrorCode.PREDECESSOR_REJECTED
        ? cause
        : new SendRefusedException(
            ErrorCode.PREDECESSOR_REJECTED,
            "an earlier send of this key failed: " + cause.getMessage());
  }
}
