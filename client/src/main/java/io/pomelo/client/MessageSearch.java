package io.pomelo.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The results of a search, read page by page. They are merged by time, and the messages of one
 * queue keep their order. A search is no snapshot: each message has the state in which it was read.
 * It holds nothing at the brokers, and needs no closing.
 */
public interface MessageSearch {
  /** Returns the next {@code maxCount} results, or fewer at the end. Calls must not overlap. */
  List<MessageDetails> readPage(int maxCount);

  CompletableFuture<List<MessageDetails>> readPageAsync(int maxCount);
}
