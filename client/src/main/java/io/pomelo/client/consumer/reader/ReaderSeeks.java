package io.pomelo.client.consumer.reader;

import io.pomelo.client.ReadPosition;
import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.context.StartOffsets;
import io.pomelo.client.consumer.options.PositionResolver;
import io.pomelo.client.consumer.options.RangeOffset;
import io.pomelo.client.consumer.source.MessageSource;
import io.pomelo.client.consumer.source.SourceSet;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs one reader's seeks in call order. It belongs to the event loop. */
public final class ReaderSeeks {
  private record Seek(ReadPosition position, CompletableFuture<Void> result) {}

  private final ConsumerContext context;
  private final SourceSet sourceSet;
  private final PositionResolver resolver;
  private final Deque<Seek> seeks = new ArrayDeque<>();

  /** The first seek's offsets, once they have been requested. */
  private @Nullable CompletableFuture<List<RangeOffset>> resolution;

  private boolean isApplied;
  private boolean isClosed;

  public ReaderSeeks(ConsumerContext context, SourceSet sourceSet, PositionResolver resolver) {
    this.context = context;
    this.sourceSet = sourceSet;
    this.resolver = resolver;
  }

  public void addSeek(ReadPosition position, CompletableFuture<Void> result) {
    seeks.add(new Seek(position, result));
    if (isClosed) {
      close();
    }
  }

  public void poll() {
    if (seeks.isEmpty()) {
      return;
    }
    if (resolution == null) {
      resolution =
          resolver.resolvePosition(
              context.options().selectorsByTopic().keySet(), seeks.element().position());
    }
    if (resolution.isCompletedExceptionally()) {
      CompletableFuture<List<RangeOffset>> failed = resolution;
      CompletableFuture<Void> result = removeSeek();
      var unused = failed.whenComplete((offsets, failure) -> result.completeExceptionally(failure));
      return;
    }
    if (resolution.isDone() && !isApplied) {
      applyOffsets(resolution.getNow(List.of()));
    }
    if (isApplied && context.stoppingAssignments().isEmpty()) {
      removeSeek().complete(null);
    }
  }

  /** The sources describe the dropped queues again, and add them at their start offsets. */
  private void applyOffsets(List<RangeOffset> offsets) {
    isApplied = true;
    // Resolving has loaded the layout that the offsets refer to.
    sourceSet.followLayouts();
    context.startOffsets().addOffsets(offsets);
    StartOffsets changed = new StartOffsets();
    changed.addOffsets(offsets);
    for (MessageSource source : sourceSet.listSources()) {
      source
          .getDispatcher()
          .dropQueues(
              source.getQueues().listQueues().stream()
                  .filter(
                      queue -> changed.findOffset(queue.getTopicId(), queue.getHashRange()) != null)
                  .toList());
    }
  }

  private CompletableFuture<Void> removeSeek() {
    resolution = null;
    isApplied = false;
    return seeks.remove().result();
  }

  public void close() {
    isClosed = true;
    while (!seeks.isEmpty()) {
      removeSeek().completeExceptionally(newClosedException());
    }
  }

  public static PomeloException newClosedException() {
    return new PomeloException(ErrorCode.INVALID_ARGUMENT, "the reader is closed");
  }
}
