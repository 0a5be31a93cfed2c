package io.pomelo.server.admin;

import io.pomelo.protocol.Units;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.DataVolume;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.server.admin.ClusterHealth.Warning;
import io.pomelo.server.config.HostPort;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the nodes whose placement on file systems is unsafe. */
final class VolumeWarnings {
  private record FileSystemId(String host, long deviceId, long sizeBytes) {}

  private VolumeWarnings() {}

  static List<Warning> listWarnings(ClusterView view) {
    List<Integer> unwitnessedIds = new ArrayList<>();
    Map<FileSystemId, Map<Integer, Long>> budgetsByFileSystem = new LinkedHashMap<>();
    for (NodeMetadata node : view.plan().topology().nodes()) {
      NodeHealth report = view.reports().get(node.nodeId());
      DataVolume volume = report == null ? null : report.dataVolume();
      if (volume != null) {
        String host = HostPort.parse(node.clientAddress()).host();
        budgetsByFileSystem
            .computeIfAbsent(
                new FileSystemId(host, volume.deviceId(), volume.sizeBytes()),
                _ -> new LinkedHashMap<>())
            .put(node.nodeId(), volume.budgetBytes());
        if (!volume.hasSeparateWitness()) {
          unwitnessedIds.add(node.nodeId());
        }
      }
    }
    List<Warning> warnings = new ArrayList<>();
    budgetsByFileSystem.forEach(
        (fileSystem, budgets) -> {
          long totalBytes = budgets.values().stream().mapToLong(Long::longValue).sum();
          if (totalBytes > fileSystem.sizeBytes()) {
            warnings.add(
                new Warning(
                    "disk_overcommitted",
                    List.copyOf(budgets.keySet()),
                    "Nodes %s have a total disk-budget of %s on a file system of %s; lower it, and restart them in turn"
                        .formatted(
                            budgets.keySet(),
                            Units.formatSize(totalBytes),
                            Units.formatSize(fileSystem.sizeBytes()))));
          }
        });
    if (!unwitnessedIds.isEmpty()) {
      warnings.add(
          new Warning(
              "witness_not_separate",
              unwitnessedIds,
              "Nodes %s have no witness-directory outside their data volume, so a rollback of that volume may go unnoticed"
                  .formatted(unwitnessedIds)));
    }
    return warnings;
  }
}
