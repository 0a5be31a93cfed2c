package io.pomelo.server.config;

import io.pomelo.protocol.memory.MemoryUse;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The options of a node's JVM, for both {@code pomelo server} and {@code cluster start}. */
public final class NodeJvmOptions {
  /** A large node avoids page faults, and a smaller one keeps its idle memory low. */
  private static final long MIN_LARGE_MEMORY_BYTES = 2L << 30;

  private NodeJvmOptions() {}

  public static List<String> listOptions(NodeConfig config) {
    return listOptions(config.budgets(), config.dataDirectory());
  }

  static List<String> listOptions(Budgets budgets, Path dataDirectory) {
    boolean isLarge = budgets.memoryBytes() >= MIN_LARGE_MEMORY_BYTES;
    return List.of(
        // ZGC's load barriers cost the replica thread a fifth of its time; see
        // journal/many-groups.md.
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=5",
        // An object that survives one collection belongs to the state, so copying it again only
        // adds to pauses.
        "-XX:MaxTenuringThreshold=1",
        // Less inlining halves the compiler's CPU time after a start or a change of leader; see
        // journal/failover-warm-up.md.
        "-XX:InlineSmallCode=1000",
        "-XX:FreqInlineSize=100",
        "-XX:MaxInlineLevel=6",
        // The option for huge pages exists only on Linux.
        "-XX:+IgnoreUnrecognizedVMOptions",
        isLarge ? "-XX:+UseTransparentHugePages" : "-XX:-UseTransparentHugePages",
        isLarge ? "-XX:+AlwaysPreTouch" : "-XX:-AlwaysPreTouch",
        "-XX:+ExitOnOutOfMemoryError",
        // Updating the memory-mapped statistics file can stall a safepoint while the disk is busy.
        "-XX:+PerfDisableSharedMem",
        "-XX:ActiveProcessorCount=" + budgets.threadCount(),
        "-Xms" + budgets.getHeapBytes(),
        "-Xmn" + budgets.getHeapBytes() / (isLarge ? 2 : 4),
        // The node's own accounting enforces the budget, so these limits only catch defects.
        "-Xmx" + (hasOversizedState(budgets, dataDirectory) ? 2 : 1) * budgets.memoryBytes(),
        "-XX:MaxDirectMemorySize=" + 2 * budgets.memoryBytes());
  }

  /**
   * Release 0.4.0 admitted splits whose state exceeds the budget. A split cannot be undone, so such
   * a node must still start. A checkpoint takes about a fifth of its state's heap.
   */
  private static boolean hasOversizedState(Budgets budgets, Path dataDirectory) {
    return listFiles(dataDirectory.resolve("broker").toFile())
        .flatMap(NodeJvmOptions::listFiles)
        .anyMatch(
            file ->
                file.getName().startsWith("checkpoint-")
                    && file.length() > MemoryUse.METADATA.getLimitBytes(budgets.memoryBytes()));
  }

  /** The node's start reports a directory that is unreadable. */
  private static Stream<File> listFiles(File directory) {
    return Stream.ofNullable(directory.listFiles()).flatMap(Arrays::stream);
  }
}
