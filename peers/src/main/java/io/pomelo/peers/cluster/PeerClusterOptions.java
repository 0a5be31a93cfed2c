package io.pomelo.peers.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The location, CPUs and overridden settings of a peer cluster, as a mixin. */
public final class PeerClusterOptions {
  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description =
          "Parent of the cluster's directory. Use a real disk (default: the temporary directory).")
  Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--pin-cpus",
      paramLabel = "COUNT",
      description =
          "Pin each broker to its own COUNT CPUs from CPU 0 up, and all else to the rest; 0 pins nothing (default: 4).")
  int pinnedCpuCount = 4;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A broker property; repeatable.")
  Map<String, String> brokerProperties = new LinkedHashMap<>();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      split = " ",
      description =
          "Replaces the brokers' heap and collector options; repeatable (default: ${DEFAULT-VALUE}).",
      defaultValue =
          "-Xms4g -Xmx4g -Xmn3g -XX:+UseParallelGC -XX:InitialTenuringThreshold=1 -XX:MaxTenuringThreshold=1 -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch")
  List<String> brokerJvmOptions = List.of();

  List<String> pinToBrokerCpus(int brokerIndex, List<String> command) {
    return pinToCpus(brokerIndex * pinnedCpuCount, (brokerIndex + 1) * pinnedCpuCount, command);
  }

  /** Returns {@code command} with a prefix that confines it to the CPUs that no broker uses. */
  public List<String> pinToRemainingCpus(List<String> command) {
    return pinToCpus(
        PeerCluster.BROKER_COUNT * pinnedCpuCount,
        Runtime.getRuntime().availableProcessors(),
        command);
  }

  void checkCpuCount() {
    int cpuCount = Runtime.getRuntime().availableProcessors();
    int limit = (cpuCount - 1) / PeerCluster.BROKER_COUNT;
    if (pinnedCpuCount < 0 || pinnedCpuCount > limit) {
      throw new IllegalArgumentException(
          "--pin-cpus "
              + pinnedCpuCount
              + " must be from 0 to "
              + limit
              + " on "
              + cpuCount
              + " CPUs");
    }
  }

  private List<String> pinToCpus(int firstCpu, int endCpu, List<String> command) {
    List<String> result = new ArrayList<>(command);
    if (pinnedCpuCount > 0) {
      result.addAll(0, List.of("taskset", "--cpu-list", firstCpu + "-" + (endCpu - 1)));
    }
    return result;
  }
}
