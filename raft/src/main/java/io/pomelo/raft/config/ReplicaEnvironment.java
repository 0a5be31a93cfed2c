package io.pomelo.raft.config;

import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Clock;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import java.util.random.RandomGenerator;

/** Everything through which a replica observes or affects the outside, so a test can replace it. */
public record ReplicaEnvironment(
    Clock clock,
    RandomGenerator random,
    FileSystem fileSystem,
    ByteBufAllocator allocator,
    StorageExecutors executors,
    PeerTransport transport) {}
