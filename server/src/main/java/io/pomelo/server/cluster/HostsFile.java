package io.pomelo.server.cluster;

import io.pomelo.server.config.ConfigurationException;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads the input of {@code cluster init}: one host on each line, with {@code #} comments. */
public final class HostsFile {
  private HostsFile() {}

  /** Returns distinct hosts in file order, at least as many as one group needs. */
  public static List<String> readHosts(Path file) throws IOException {
    Set<String> hosts = new LinkedHashSet<>();
    List<String> lines = TextFiles.readText(file).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      String text = lines.get(index).replaceFirst("#.*", "").strip();
      String location = file + " line " + (index + 1);
      try {
        if (!text.isEmpty() && !hosts.add(HostPort.parseHost(text))) {
          throw new ConfigurationException(
              location
                  + ": duplicate host '"
                  + text
                  + "'; use --groups to run several nodes on each host");
        }
      } catch (IllegalArgumentException e) {
        throw new ConfigurationException(
            location + ": " + e.getMessage() + "; expected one host on each line, without a port",
            e);
      }
    }
    if (hosts.size() < NodeConfig.NODES_PER_GROUP) {
      throw new ConfigurationException(
          file
              + " has a host count of "
              + hosts.size()
              + "; the replicas of a group need "
              + NodeConfig.NODES_PER_GROUP
              + " different hosts");
    }
    return List.copyOf(hosts);
  }
}
