package io.pomelo.raft.export;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.apply.Checkpointer;
import io.pomelo.raft.config.ReplicaEnvironment;
import io.pomelo.raft.snapshot.SnapshotFiles;
import io.pomelo.raft.snapshot.SnapshotSender;
import io.pomelo.raft.state.EntryPayload;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.log.CommitLog;
import io.pomelo.storage.log.LogEntry;
import io.pomelo.storage.log.LogPoint;
import io.pomelo.storage.log.ReadCallback;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves a replica's log and checkpoint to a tool, which sets the pace. Used on the replica thread.
 */
public final class ReplicaExport {
  /** Acknowledgements were far slower beside reads of 4 MiB; see journal/backup.md. */
  private static final int MAX_LOG_READ_BYTES = 1 << 20;

  private final ReplicaEnvironment environment;
  private final CommitLog log;
  private final Checkpointer checkpointer;
  private final Path directory;
  private long stateId;

  /** The checkpoint whose last page has not been requested yet. */
  private @Nullable CheckpointDescription pagedCheckpoint;

  public ReplicaExport(
      ReplicaContext context, CommitLog log, Checkpointer checkpointer, Path directory) {
    environment = context.environment();
    this.log = log;
    this.checkpointer = checkpointer;
    this.directory = directory;
  }

  public void readLog(ReadLogRequest request, ReadCallback callback) {
    LogPoint previous = request.previous();
    if (log.getTerm(previous.index()) == previous.term()
        && previous.endPosition() >= log.getStartPosition()
        && previous.endPosition() < log.getEndPosition()) {
      log.readEntries(previous.endPosition(), MAX_LOG_READ_BYTES, callback);
    } else {
      callback.onRead(Unpooled.EMPTY_BUFFER);
    }
  }

  /**
   * Returns the start of an entry within about one segment before {@code position}, or the log's
   * start if that is later.
   */
  public long findEntryStart(long position) {
    long lowIndex = log.getStart().index();
    long highIndex = log.getLast().index();
    while (lowIndex < highIndex) {
      long middleIndex = (lowIndex + highIndex + 1) >>> 1;
      if (log.findPoint(middleIndex).endPosition() <= position) {
        lowIndex = middleIndex;
      } else {
        highIndex = middleIndex - 1;
      }
    }
    return log.findPoint(lowIndex).endPosition();
  }

  /** Reads from {@code position}, which is the start of a committed entry. */
  public void readEntries(long position, ReadCallback callback) {
    log.readEntries(position, MAX_LOG_READ_BYTES, callback);
  }

  /**
   * Visits the commands with a type in {@code visitorsByType} that the log now has after the newest
   * checkpoint, committed or not, in no particular order. {@code completion} receives whether all
   * could be read.
   */
  public void scanCommands(
      Map<Integer, Consumer<ByteBuf>> visitorsByType, Consumer<Boolean> completion) {
    new CommandScan(visitorsByType, completion)
        .readAfter(checkpointer.getNewestPositions().applied());
  }

  private final class CommandScan implements ReadCallback {
    private final long endPosition = log.getEndPosition();
    private final Map<Integer, Consumer<ByteBuf>> visitorsByType;
    private final Consumer<Boolean> completion;

    CommandScan(Map<Integer, Consumer<ByteBuf>> visitorsByType, Consumer<Boolean> completion) {
      this.visitorsByType = visitorsByType;
      this.completion = completion;
    }

    void readAfter(LogPoint previous) {
      if (previous.endPosition() >= endPosition) {
        completion.accept(true);
      } else {
        readLog(new ReadLogRequest(previous), this);
      }
    }

    @Override
    public void onRead(ByteBuf entries) {
      LogPoint last = null;
      for (int offset = entries.readerIndex();
          offset < entries.writerIndex();
          offset += LogEntry.getSize(entries, offset)) {
        last = LogEntry.getPoint(entries, offset);
      }
      visitorsByType.forEach((type, visitor) -> EntryPayload.visitCommands(entries, type, visitor));
      entries.release();
      if (last == null) {
        completion.accept(false);
      } else {
        readAfter(last);
      }
    }

    @Override
    public void onFailure(IOException failure) {
      completion.accept(false);
    }
  }

  public CheckpointDescription describeCheckpoint() {
    if (stateId == 0) {
      stateId = environment.random().nextLong(1, Long.MAX_VALUE);
    }
    List<CheckpointFile> files = checkpointer.listFilesForTransfer();
    checkpointer.pinCheckpoint(checkpointer.getNewestNumber());
    return new CheckpointDescription(
        stateId,
        checkpointer.getNewestNumber(),
        checkpointer.getNewestPositions().retainedPosition(),
        files);
  }

  public CheckpointPage describeCheckpointPage(int firstIndex) {
    CheckpointDescription checkpoint =
        firstIndex == 0 || pagedCheckpoint == null ? describeCheckpoint() : pagedCheckpoint;
    checkpointer.pinCheckpoint(checkpoint.number());
    List<CheckpointFile> files = checkpoint.files();
    int startIndex = Math.clamp(firstIndex, 0, files.size());
    int endIndex = SnapshotSender.findPartEnd(files, startIndex);
    pagedCheckpoint = endIndex < files.size() ? checkpoint : null;
    return new CheckpointPage(
        new CheckpointDescription(
            stateId,
            checkpoint.number(),
            checkpoint.retainedPosition(),
            files.subList(startIndex, endIndex)),
        pagedCheckpoint != null);
  }

  public void readCheckpoint(ReadCheckpointRequest request, ReadCallback callback) {
    SnapshotFiles files = new SnapshotFiles(environment.fileSystem(), directory, request.files());
    if (request.stateId() != stateId
        || request.offset() < 0
        || request.offset() >= files.getSize()) {
      callback.onFailure(
          new IOException(
              "the replica has no offset " + request.offset() + " in state " + request.stateId()));
      return;
    }
    checkpointer.pinCheckpoint(request.checkpointNumber());
    StorageExecutors executors = environment.executors();
    executors.executeIo(
        executors.coldRead(),
        () -> {
          try {
            byte[] content = files.readChunk(request.offset(), ReadCheckpointRequest.MAX_BYTES);
            executors.replica().execute(() -> callback.onRead(Unpooled.wrappedBuffer(content)));
          } catch (IOException | RuntimeException e) {
            // The lengths are the sender's, and must not stop the node.
            executors.replica().execute(() -> callback.onFailure(new IOException(e.toString(), e)));
          }
        });
  }
}
