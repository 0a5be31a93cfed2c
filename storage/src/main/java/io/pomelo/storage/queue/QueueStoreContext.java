package io.pomelo.storage.queue;

import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import java.nio.file.Path;

/** The dependencies of a {@link QueueStore}, whose files are below {@code stateDirectory}. */
public record QueueStoreContext(
    FileSystem fileSystem, StorageExecutors executors, Path stateDirectory) {}
