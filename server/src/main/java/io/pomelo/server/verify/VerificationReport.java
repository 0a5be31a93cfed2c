package io.pomelo.server.verify;

import io.pomelo.storage.repair.Findings.Finding;
import java.util.List;

/**
 * The result of {@link StorageVerifier}.
 *
 * @param findings at most 1,000 for each replica
 * @param warnings states that a crash can leave, and that the next start repairs
 */
public record VerificationReport(
    List<ReplicaReport> replicas, List<Finding> findings, List<String> warnings) {
  /**
   * What was examined of one replica.
   *
   * @param verifiedBytes the bytes whose checksums were verified
   * @param referenceCount the index entries, timers and held messages that were compared with their
   *     records
   * @param replayedBytes the log whose replay was compared with the indexes
   */
  public record ReplicaReport(
      String replica,
      long startPosition,
      long endPosition,
      int checkpointCount,
      long verifiedBytes,
      long referenceCount,
      long replayedBytes) {}

  public boolean isValid() {
    return findings.isEmpty();
  }
}
