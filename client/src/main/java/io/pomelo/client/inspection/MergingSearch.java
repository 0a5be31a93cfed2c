package io.pomelo.client.inspection;

import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageSearch;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest.Source;
import io.pomelo.protocol.inspection.MessageState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Merges the results of many sources by time. It reads a source only when its buffer is empty. */
final class MergingSearch implements MessageSearch {
  private final LeaderRequests requests;
  private final Supplier<CompletableFuture<List<SourceReader>>> readerFactory;
  private final Predicate<MessageDetails> filter;

  /** At equal times, a visible message precedes those that are still held behind it. */
  private final PriorityQueue<SourceReader> bufferedReaders =
      new PriorityQueue<>(
          Comparator.<SourceReader>comparingLong(
                  reader -> reader.getBuffer().getFirst().getTimeMs())
              .thenComparing(SourceReader::getSource, Comparator.reverseOrder()));

  private final List<SourceReader> emptyReaders = new ArrayList<>();

  /** Results that can move to a later source, and be found there again. */
  private final Set<String> movableMessageIds = new HashSet<>();

  /** The readers that a split or a move has overtaken, with their failures. */
  private final Map<SourceReader, Throwable> outdatedReaders =
      Collections.synchronizedMap(new LinkedHashMap<>());

  /** For each source, a reader whose filter suits all groups. */
  private final Map<Source, SourceReader> widestReaders = new EnumMap<>(Source.class);

  private String lastMessageId = "";
  private long lastDueMs;
  private int reloadCount;

  /**
   * The last page. After a failure the readers' positions are undefined, so later pages fail too.
   */
  private @Nullable CompletableFuture<?> lastRead;

  MergingSearch(
      LeaderRequests requests,
      Supplier<CompletableFuture<List<SourceReader>>> readerFactory,
      Predicate<MessageDetails> filter) {
    this.requests = requests;
    this.readerFactory = readerFactory;
    this.filter = filter;
  }

  @Override
  public List<MessageDetails> readPage(int maxCount) {
    return requests.runBlocking(() -> readPageAsync(maxCount));
  }

  @Override
  public synchronized CompletableFuture<List<MessageDetails>> readPageAsync(int maxCount) {
    if (maxCount < 1) {
      throw new IllegalArgumentException("maxCount is " + maxCount + ", but must be at least 1");
    }
    CompletableFuture<?> previous =
        lastRead != null ? lastRead : readerFactory.get().thenAccept(this::addReaders);
    List<MessageDetails> page = new ArrayList<>();
    CompletableFuture<List<MessageDetails>> read =
        previous
            .thenCompose(
                ready ->
                    AsyncLoop.repeatStep(
                        () ->
                            fillEmptyReaders(maxCount)
                                .thenCompose(
                                    filled ->
                                        outdatedReaders.isEmpty()
                                            ? CompletableFuture.completedFuture(
                                                takeMessages(page, maxCount))
                                            : replaceOutdatedReaders())))
            .thenApply(completed -> List.copyOf(page));
    lastRead = read;
    return read;
  }

  private void addReaders(List<SourceReader> readers) {
    emptyReaders.addAll(readers);
    readers.forEach(
        reader ->
            widestReaders.merge(
                reader.getSource(),
                reader,
                (known, other) -> known.scansAllKeys() ? known : other));
  }

  /** Reads the sources in the order in which messages move through them, so that none is missed. */
  private CompletableFuture<Void> fillEmptyReaders(int maxCount) {
    CompletableFuture<Void> filled = CompletableFuture.completedFuture(null);
    for (Source source : Source.values()) {
      List<SourceReader> readers =
          emptyReaders.stream()
              .filter(
                  reader ->
                      reader.getSource() == source
                          && reader.getBuffer().isEmpty()
                          && reader.hasMorePages())
              .toList();
      List<List<SourceReader>> readersByGroup =
          List.copyOf(
              readers.stream().collect(Collectors.groupingBy(SourceReader::getGroupId)).values());
      // Each request for timers reads whole buckets, so a second one is worth avoiding.
      int pageSize =
          source == Source.QUEUE ? Math.max(1, maxCount / Math.max(1, readers.size())) : maxCount;
      filled =
          filled.thenCompose(
              ready ->
                  LeaderRequests.runForEach(
                      outdatedReaders.isEmpty() ? readersByGroup : List.<List<SourceReader>>of(),
                      group ->
                          LeaderRequests.runForEach(
                              group, reader -> fillReader(reader, pageSize))));
    }
    return filled;
  }

  private CompletableFuture<Void> fillReader(SourceReader reader, int pageSize) {
    return reader
        .fillBuffer(pageSize)
        .exceptionallyCompose(
            failure -> {
              if (!LeaderRequests.isLayoutChange(failure)) {
                return CompletableFuture.failedFuture(failure);
              }
              outdatedReaders.put(reader, failure);
              return CompletableFuture.completedFuture(null);
            });
  }

  /** Completes with true, since the new readers need a read. */
  private CompletableFuture<Boolean> replaceOutdatedReaders() {
    List<SourceReader> readers = List.copyOf(outdatedReaders.keySet());
    if (++reloadCount > LeaderRequests.MAX_LAYOUT_POLLS) {
      return CompletableFuture.failedFuture(outdatedReaders.values().iterator().next());
    }
    return requests
        .reloadView()
        .thenApply(
            view -> {
              emptyReaders.removeIf(outdatedReaders::containsKey);
              outdatedReaders.clear();
              if (readers.get(0).getSource() == Source.QUEUE) {
                readers.forEach(reader -> emptyReaders.addAll(reader.continueQueue(view)));
              } else {
                restartSource(readers.get(0).getSource(), view);
              }
              return true;
            });
  }

  /**
   * Timers and held messages have other positions after a move, so all groups are read again. The
   * ids of the results so far exclude duplicates.
   */
  private void restartSource(Source source, MetadataLookup view) {
    emptyReaders.removeIf(reader -> reader.getSource() == source);
    bufferedReaders.removeIf(reader -> reader.getSource() == source);
    emptyReaders.addAll(
        Objects.requireNonNull(widestReaders.get(source))
            .restartSource(
                view, source == Source.TIMERS ? new Cursor(lastDueMs, 0) : Cursor.START));
  }

  /** Adds buffered messages to {@code page}, and returns whether it needs another read. */
  private boolean takeMessages(List<MessageDetails> page, int maxCount) {
    List<SourceReader> filledReaders = List.copyOf(emptyReaders);
    emptyReaders.clear();
    reloadCount = 0;
    filledReaders.forEach(this::enqueueReader);
    while (page.size() < maxCount && emptyReaders.isEmpty() && !bufferedReaders.isEmpty()) {
      SourceReader reader = bufferedReaders.remove();
      MessageDetails message = reader.getBuffer().removeFirst();
      enqueueReader(reader);
      if (reader.getSource() == Source.TIMERS) {
        lastDueMs = message.deliverAtMs();
      }
      if (filter.test(message) && recordFirstOccurrence(message)) {
        page.add(message);
      }
    }
    return page.size() < maxCount && !emptyReaders.isEmpty();
  }

  private boolean recordFirstOccurrence(MessageDetails message) {
    String id = message.messageId();
    if (id.equals(lastMessageId) || movableMessageIds.contains(id)) {
      return false;
    }
    lastMessageId = id;
    if (message.state() != MessageState.VISIBLE) {
      movableMessageIds.add(id);
    }
    return true;
  }

  private void enqueueReader(SourceReader reader) {
    if (!reader.getBuffer().isEmpty()) {
      bufferedReaders.add(reader);
    } else if (reader.hasMorePages()) {
      emptyReaders.add(reader);
    }
  }
}
