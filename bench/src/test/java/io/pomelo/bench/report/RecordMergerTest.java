package io.pomelo.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordMergerTest {
  private static final RunRecord FAST = TestRecords.createRecord(new Shard(0, 2), 1, 995, 1_000);
  private static final RunRecord SLOW = TestRecords.createRecord(new Shard(1, 2), 1, 5, 80_000);

  @Test
  void computesPercentilesOverTheSamplesOfAllShards() {
    BenchReport report = ReportBuilder.buildReport(RecordMerger.mergeRecords(List.of(SLOW, FAST)));
    assertThat(ReportBuilder.buildReport(SLOW).withinLimits()).isFalse();
    assertThat(report.withinLimits()).isTrue();
    assertThat(report.errors()).isEmpty();
    assertThat(report.run().ratePerS()).isEqualTo(1_000);
    assertThat(report.run().queueCount()).isEqualTo(128);
    assertThat(report.events()).containsExactly(new RunEvent(RunEvent.BURST, 6));
    assertThat(report.seconds()).hasSize(20).allMatch(second -> second.acknowledgedPerS() == 1_000);
    assertThat(report.windows())
        .hasSize(2)
        .allSatisfy(
            window -> {
              assertThat(window.sendAckMs().p99()).isEqualTo(1);
              assertThat(window.sendAckMs().p999()).isBetween(80.0, 80.1);
              assertThat(window.maxLag()).isEqualTo(6);
            });
  }

  @Test
  void reportsMissingShardAsAnError() {
    assertThat(RecordMerger.mergeRecords(List.of(FAST)).errors())
        .containsExactly("the report of shard 1/2 is missing");
  }

  @Test
  void rejectsRepeatedShardAndShardOfAnotherRun() {
    assertThatThrownBy(() -> RecordMerger.mergeRecords(List.of(FAST, FAST)))
        .hasMessage("shard 0/2 has more than one report");
    RunRecord other = TestRecords.createRecord(new Shard(1, 3), 1, 1, 1);
    assertThatThrownBy(() -> RecordMerger.mergeRecords(List.of(FAST, other)))
        .hasMessageEndingWith("differ in shard count [2, 3]");
  }

  @Test
  void dividesTotalsAmongShardsWithoutRemainder() {
    long[] shares =
        IntStream.range(0, 32).mapToLong(index -> new Shard(index, 32).getShare(100)).toArray();
    assertThat(shares).containsOnly(3, 4);
    assertThat(Arrays.stream(shares).sum()).isEqualTo(100);
  }
}
