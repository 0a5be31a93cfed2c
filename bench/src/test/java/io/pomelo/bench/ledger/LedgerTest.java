package io.pomelo.bench.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerTest {
  private Path file;

  /** Commits transactions until it is killed, and prints each id after its commit returns. */
  static final class CommittingProcess {
    private CommittingProcess() {}

    public static void main(String[] arguments) throws IOException {
      try (Ledger ledger = Ledger.open(Path.of(arguments[0]))) {
        for (int index = 0;
            !System.out.checkError() && ledger.commitTransaction("id-" + index);
            index++) {
          System.out.println("id-" + index);
        }
      }
    }
  }

  @BeforeEach
  void chooseFile(@TempDir Path directory) {
    file = directory.resolve("ledger");
  }

  @Test
  void keepsTheFirstDecisionAcrossReopening() throws IOException {
    try (Ledger ledger = Ledger.open(file)) {
      assertThat(ledger.commitTransaction("paid")).isTrue();
      assertThat(ledger.resolveTransaction("checked-first")).isFalse();
      assertThat(ledger.commitTransaction("checked-first")).isFalse();
    }
    try (Ledger ledger = Ledger.open(file)) {
      assertThat(ledger.resolveTransaction("paid")).isTrue();
      assertThat(ledger.commitTransaction("checked-first")).isFalse();
    }
  }

  @Test
  void commitsAndRacingChecksAgreeAcrossSeveralExtents() throws Exception {
    Map<String, List<Future<Boolean>>> answers = new HashMap<>();
    try (Ledger ledger = Ledger.open(file);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 12_000; index++) {
        String id = "x".repeat(200) + index;
        answers.put(
            id,
            List.of(
                executor.submit(() -> ledger.commitTransaction(id)),
                executor.submit(() -> ledger.resolveTransaction(id))));
      }
    }
    assertThat(Files.size(file)).isGreaterThan(2 << 20);
    try (Ledger ledger = Ledger.open(file)) {
      assertThat(ledger.getDecisionCount()).isEqualTo(answers.size());
      answers.forEach(
          (id, pair) ->
              assertThat(pair)
                  .extracting(Future::resultNow)
                  .containsOnly(ledger.resolveTransaction(id)));
    }
  }

  @Test
  void recoversEveryReportedCommitAfterSigkill() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                CommittingProcess.class.getName(),
                file.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<String> committedIds;
    try (BufferedReader output = process.inputReader(UTF_8)) {
      try {
        committedIds = output.lines().limit(200).toList();
        assertThatThrownBy(() -> Ledger.open(file))
            .hasMessageContaining("in use by another process");
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
    try (Ledger ledger = Ledger.open(file)) {
      assertThat(committedIds).hasSize(200).allMatch(ledger::resolveTransaction);
      assertThat(ledger.resolveTransaction("never-committed")).isFalse();
    }
  }

  @Test
  void erasesTornBatchSoThatItsLaterRecordsCannotReappear() throws IOException {
    commitSequentially(List.of("id-a", "id-b", "id-c"));
    corruptRecord("id-b");
    commitSequentially(List.of("id-d"));
    try (Ledger ledger = Ledger.open(file)) {
      assertThat(List.of("id-a", "id-d")).allMatch(ledger::isDecided);
      assertThat(List.of("id-b", "id-c")).noneMatch(ledger::isDecided);
    }
  }

  @Test
  void rejectsCorruptionThatNoTornBatchExplains() throws IOException {
    commitSequentially(
        IntStream.range(0, 600).mapToObj(index -> "x".repeat(240) + "-" + index + "-").toList());
    corruptRecord("x-0-");
    byte[] content = Files.readAllBytes(file);
    assertThatThrownBy(() -> Ledger.open(file))
        .hasMessageContaining("corrupt record at position 8");
    assertThat(file).hasBinaryContent(content);
  }

  @Test
  void rejectsOtherFileAndLeavesItUnchanged() throws IOException {
    Files.writeString(file, "notes");
    assertThatThrownBy(() -> Ledger.open(file)).hasMessageContaining("not a version 1 ledger");
    assertThat(file).hasContent("notes");
  }

  @Test
  void boundsMemoryByDroppingReleasedDecisionsOnly() throws IOException {
    try (Ledger ledger = Ledger.open(file)) {
      ledger.commitTransaction("unreported");
      ledger.commitTransaction("released");
      ledger.releaseTransaction("released");
      assertThat(ledger.isDecided("released")).isTrue();
      IntStream.range(0, 100_000).forEach(index -> ledger.releaseTransaction("later-" + index));
      assertThat(ledger.getDecisionCount()).isEqualTo(1);
      assertThat(ledger.resolveTransaction("unreported")).isTrue();
    }
  }

  private void commitSequentially(List<String> ids) throws IOException {
    try (Ledger ledger = Ledger.open(file)) {
      assertThat(ids).allMatch(ledger::commitTransaction);
    }
  }

  private void corruptRecord(String idPart) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[new String(content, StandardCharsets.ISO_8859_1).indexOf(idPart)] ^= 1;
    Files.write(file, content);
  }
}
