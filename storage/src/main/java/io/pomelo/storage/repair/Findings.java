package io.pomelo.storage.repair;

import io.pomelo.storage.CorruptionException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the results of the verification of a stopped node, in bounded memory. */
public final class Findings {
  private static final int MAX_FINDINGS = 1000;

  /** The storage invariants. */
  public enum Invariant {
    /** Every reference points at an intact record of its queue in the durable log. */
    I1,
    /** Each visible message has exactly one index entry. */
    I2,
    /** A checkpoint has the log and the files that recovery from it needs. */
    I3,
    /** Every file matches its checksums. */
    I4
  }

  /**
   * One violation.
   *
   * @param offset the byte offset in {@code file}, or 0 if the problem has none
   */
  public record Finding(Invariant invariant, String file, long offset, String problem) {}

  private final Set<Finding> findings = new LinkedHashSet<>();
  private final List<String> warnings = new ArrayList<>();

  /** Adds a finding, unless it is known or the limit is reached. */
  public void addFinding(Invariant invariant, CorruptionException cause) {
    if (findings.size() < MAX_FINDINGS) {
      findings.add(
          new Finding(
              invariant, cause.getFile().toString(), cause.getFileOffset(), cause.getReason()));
    }
  }

  public void addFinding(Invariant invariant, Path file, String problem) {
    addFinding(invariant, new CorruptionException(file, 0, problem));
  }

  /** Adds a state that a crash can leave, and that the next start repairs. */
  public void addWarning(String warning) {
    warnings.add(warning);
  }

  /** Adds the damaged copies of a value that has two, and returns whether one is intact. */
  public boolean addDamagedCopies(List<CorruptionException> failures) {
    if (failures.size() == 1) {
      addWarning(
          failures.getFirst().getMessage()
              + "; a crash can cause this, and the other copy is intact");
    } else {
      failures.forEach(failure -> addFinding(Invariant.I4, failure));
    }
    return failures.size() < 2;
  }

  public boolean isEmpty() {
    return findings.isEmpty();
  }

  public List<Finding> listFindings() {
    return List.copyOf(findings);
  }

  public List<String> listWarnings() {
    return List.copyOf(warnings);
  }
}
