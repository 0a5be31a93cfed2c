package io.pomelo.broker.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.Encodable;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.log.LogRetention;
import io.pomelo.storage.log.RecordReader;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/**
 * The dependencies that the components of one broker share.
 *
 * @param directory holds every file of the state machine
 */
public record BrokerContext(
    int groupId,
    BrokerOptions options,
    Clock clock,
    RandomGenerator random,
    ByteBufAllocator allocator,
    FileSystem fileSystem,
    StorageExecutors executors,
    Path directory,
    ReplicatedLog log,
    RecordReader recordReader,
    LogRetention logRetention,
    MemoryAccounting memory,
    Proposer proposer,
    RecordIds recordIds,
    Dispatcher dispatcher,
    GroupRequests peers) {
  /** Asks for another poll at once, when bounded work is left unfinished. */
  public void requestPoll() {
    executors.replica().execute(() -> {});
  }

  /**
   * Returns the time to compare with the timestamps of commands, which one wrong clock does not
   * affect. It trails by up to a heartbeat on the leader, and by the last command's age elsewhere.
   */
  public long getGroupTimeMs() {
    return Math.max(log.getMajorityWallTimeMs(), dispatcher.getCommandTimestampMs());
  }

  /** Adds a checkpoint section, encoding {@code content} now. */
  public void addSection(CheckpointBuilder builder, String name, Encodable content) {
    ByteBuf section = allocator.buffer();
    content.encode(section);
    builder.addSection(name, section);
  }
}
