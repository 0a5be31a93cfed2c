package io.pomelo.compatibility.latest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.server.cluster.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Measures one node process from outside. */
final class NodeProbe {
  private static final Pattern USED_HEAP = Pattern.compile("used (\\d+)K");

  private final LocalCluster cluster;
  private final int nodeId;
  private final long pid;

  NodeProbe(LocalCluster cluster, int nodeId) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    pid = cluster.findPid(nodeId).orElseThrow();
  }

  void assertRunning() {
    assertThat(cluster.findPid(nodeId))
        .as(() -> "process of " + this + ", whose log ends with " + readLogTail())
        .contains(pid);
  }

  /** Returns the heap that a full collection leaves. */
  String describeHeap() {
    return runDiagnosticCommand("GC.class_histogram")
        .lines()
        .limit(25)
        .collect(Collectors.joining("\n"));
  }

  long measureHeapBytes() {
    runDiagnosticCommand("GC.run");
    return Long.parseLong(
            USED_HEAP
                .matcher(runDiagnosticCommand("GC.heap_info"))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1))
        << 10;
  }

  /** Returns the size of the node's files, by the name of their directory. */
  Map<String, Long> measureDirectories() {
    Map<String, Long> sizes = new TreeMap<>();
    addSizes(cluster.getDataDirectory(nodeId).toFile(), sizes);
    return sizes;
  }

  long measureDiskBytes() {
    return measureDirectories().values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Returns the series of accounted memory that are not 0, except sessions, which expire by age.
   */
  List<String> listMemoryInUse() throws IOException, InterruptedException {
    URI uri = URI.create("http://" + cluster.getConfigs().get(nodeId).httpAddress() + "/metrics");
    try (HttpClient http = HttpClient.newHttpClient()) {
      List<String> series =
          http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
              .body()
              .lines()
              .filter(line -> line.startsWith(Metric.STATE_MEMORY_BYTES.getName() + "{"))
              .toList();
      assertThat(series).hasSameSizeAs(MemoryUse.values());
      return series.stream()
          .filter(line -> !line.endsWith(" 0.0") && !line.contains(MemoryUse.SESSIONS.getLabel()))
          .toList();
    }
  }

  @Override
  public String toString() {
    return "node " + nodeId;
  }

  /** Unlike {@link Files#walk}, this tolerates files that the node deletes meanwhile. */
  private static void addSizes(File file, Map<String, Long> sizes) {
    File[] children = file.listFiles();
    if (children == null) {
      sizes.merge(file.getParentFile().getName(), file.length(), Long::sum);
    } else {
      Arrays.stream(children).forEach(child -> addSizes(child, sizes));
    }
  }

  private String runDiagnosticCommand(String command) {
    try {
      String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
      Process process =
          new ProcessBuilder(jcmd, Long.toString(pid), command).redirectErrorStream(true).start();
      return new String(process.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String readLogTail() {
    try {
      String log = Files.readString(cluster.getLogFile(nodeId));
      return log.substring(Math.max(0, log.length() - 3000));
    } catch (IOException e) {
      return e.toString();
    }
  }
}
