package io.pomelo.client.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.client.cluster.Call;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows the cursors of one paged result in one broker group. */
public final class PageReader<T extends Encodable> {
  private final LeaderRequests requests;
  private final int groupId;
  private final Function<Cursor, Call<Page<T>>> callFactory;
  private @Nullable Cursor cursor = Cursor.START;

  public PageReader(
      LeaderRequests requests,
      int groupId,
      FrameType type,
      Function<Cursor, Encodable> requestFactory,
      Function<ByteBuf, T> itemDecoder) {
    this(
        requests,
        groupId,
        start ->
            new Call<>(
                type, requestFactory.apply(start), response -> Page.decode(response, itemDecoder)));
  }

  PageReader(LeaderRequests requests, int groupId, Function<Cursor, Call<Page<T>>> callFactory) {
    this.requests = requests;
    this.groupId = groupId;
    this.callFactory = callFactory;
  }

  /** Returns the start of the next page, which must exist. */
  Cursor getCursor() {
    return Objects.requireNonNull(cursor);
  }

  public boolean hasMorePages() {
    return cursor != null;
  }

  /** Reads at least one page, and continues up to {@code minCount} items or the last page. */
  public CompletableFuture<List<T>> readItems(int minCount) {
    List<T> items = new ArrayList<>();
    return AsyncLoop.repeatStep(
            () ->
                requests
                    .sendRead(
                        groupId,
                        callFactory.apply(Objects.requireNonNull(cursor)),
                        new Page<>(List.of(), null))
                    .thenApply(
                        page -> {
                          items.addAll(page.items());
                          cursor = page.next();
                          return hasMorePages() && items.size() < minCount;
                        }))
        .thenApply(completed -> items);
  }
}
