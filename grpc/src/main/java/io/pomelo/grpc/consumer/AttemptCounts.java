package io.pomelo.grpc.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.runtime.ClientFuture;
import io.pomelo.client.runtime.ClientRuntime;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The next attempt of each message that is retried in place. The counts outlive a subscription's
 * clients, because the message may be what ends them. Each node has those of all nodes, because the
 * restarted client may use any of them.
 */
final class AttemptCounts {
  /** The counts of messages whose removal a node has missed are never removed otherwise. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  private static final int REMOVED = 0;

  record MessageKey(String group, String nativeId) {
    MessageKey(Offer offer) {
      this(offer.getName().group(), offer.getNativeId());
    }
  }

  record Entry(MessageKey key, int attempt) implements Encodable {
    static Entry decode(ByteBuf source) {
      return new Entry(
          new MessageKey(Wire.readString(source), Wire.readString(source)),
          Wire.readVarInt(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, key.group());
      Wire.writeString(target, key.nativeId());
      Wire.writeVarInt(target, attempt);
    }
  }

  private final ClientRuntime runtime;
  private final PeerNodes peers;
  private final SequencedMap<MessageKey, Integer> attemptsByMessage = new LinkedHashMap<>();
  private final SequencedMap<MessageKey, Integer> unsentAttempts = new LinkedHashMap<>();
  private @Nullable CompletableFuture<Void> initialLoad;

  AttemptCounts(ClientRuntime runtime, PeerNodes peers) {
    this.runtime = runtime;
    this.peers = peers;
  }

  /**
   * Returns whether the other nodes have answered with the counts from before this adapter's start,
   * or have timed out. The first call asks them.
   */
  boolean pollInitialLoad() {
    if (initialLoad == null) {
      initialLoad =
          ClientFuture.afterAll(
              runtime,
              peers.callOtherNodes(new PeerRequest.ListAttempts(), Entry::decode).stream()
                  .map(response -> response.thenAccept(this::mergeEntries))
                  .toList());
    }
    return initialLoad.isDone();
  }

  void storeAttempt(Offer offer) {
    publishEntry(new Entry(new MessageKey(offer), offer.getAttempt()));
  }

  void restoreAttempt(Offer offer) {
    if (!attemptsByMessage.isEmpty()) {
      offer.raiseAttempt(attemptsByMessage.getOrDefault(new MessageKey(offer), 1));
    }
  }

  void removeAttempt(Offer offer) {
    if (offer.getAttempt() > 1 && attemptsByMessage.containsKey(new MessageKey(offer))) {
      publishEntry(new Entry(new MessageKey(offer), REMOVED));
    }
  }

  List<Entry> listEntries() {
    return convertEntries(attemptsByMessage);
  }

  void mergeEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.attempt() == REMOVED) {
        attemptsByMessage.remove(entry.key());
      } else if (entry.attempt() > attemptsByMessage.getOrDefault(entry.key(), 1)) {
        putEntry(attemptsByMessage, entry);
      }
    }
  }

  /** The changes of one pass of the event loop share a request. */
  private void publishEntry(Entry entry) {
    mergeEntries(List.of(entry));
    if (unsentAttempts.isEmpty()) {
      runtime.execute(
          () -> {
            List<Entry> entries = convertEntries(unsentAttempts);
            unsentAttempts.clear();
            peers.notifyOtherNodes(new PeerRequest.StoreAttempts(entries));
          });
    }
    putEntry(unsentAttempts, entry);
  }

  private static void putEntry(SequencedMap<MessageKey, Integer> attempts, Entry entry) {
    attempts.putLast(entry.key(), entry.attempt());
    if (attempts.size() > MAX_ENTRY_COUNT) {
      attempts.pollFirstEntry();
    }
  }

  private static List<Entry> convertEntries(Map<MessageKey, Integer> attempts) {
    return attempts.entrySet().stream()
        .map(entry -> new Entry(entry.getKey(), entry.getValue()))
        .toList();
  }
}
