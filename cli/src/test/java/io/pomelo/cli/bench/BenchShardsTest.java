package io.pomelo.cli.bench;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Two shards preload timers, lose their transactional producers and share one report. */
class BenchShardsTest {
  private static final Duration SET_UP_TIMEOUT = Duration.ofSeconds(8);
  private static final String WORKLOAD =
      """
      extends: check-back-storm
      rate: 400
      warm-up: 0s
      duration: 4s
      topics: [{name: orders, count: 3, queues: 5, skew: 1}]
      producers: {clients: 1}
      transactions: {commit: 50, rollback: 20, unreported: 30}
      consumer-groups: [{name: stock}]
      producer-restart: {clients: 2, at: 2s, duration: 1s, check-stall: 2s}
      timers: {count: 401, preload-time: 1s, burst: {count: 100, at: 3s}}
      evict-page-cache-before: 2s
      """;

  @TempDir Path directory;

  @Test
  void mergesAndPlotsTheReportsOfTwoShards() throws Exception {
    Path first = directory.resolve("0.json");
    Path second = directory.resolve("1.json");
    Path merged = directory.resolve("merged.json");
    Path page = directory.resolve("merged.html");
    List<JsonNode> shards = runShards(List.of(first, second));

    JsonNode report =
        runCommand(
                "bench",
                "merge",
                first,
                second,
                "--output=json",
                "--report",
                merged,
                "--html",
                page)
            .parseJson();
    assertThat(report.get("violation_examples")).isEmpty();
    assertThat(report.get("failed_send_count").asLong()).isZero();
    assertThat(report.at("/run/rate_per_s").asLong()).isEqualTo(400);
    assertThat(report.at("/run/queue_count").asLong()).isEqualTo(15);
    assertThat(report.at("/timers/stored_count").asLong()).isEqualTo(401);
    assertThat(report.at("/timers/burst_lateness_ms/count").asLong())
        .isBetween(100L, 101L)
        .isEqualTo(report.at("/timers/burst_count").asLong());
    assertThat(report.at("/producer_restart/resolution_ms").asDouble()).isPositive();
    for (String field :
        List.of(
            "/send_ack_ms/count",
            "/event_ack_ms/count",
            "/counts/evicted_bytes",
            "/producer_restart/open_count",
            "/producer_restart/skipped_count")) {
      assertThat(report.at(field).asLong())
          .as(field)
          .isPositive()
          .isEqualTo(shards.stream().mapToLong(shard -> shard.at(field).asLong()).sum());
    }
    assertThat(page).content().contains("producers killed", "producers return");

    Path image = directory.resolve("latency.svg");
    assertThat(
            runCommand(
                    "bench",
                    "plot",
                    "all shards=" + merged,
                    first,
                    "--svg=latency-over-time=" + image)
                .exitCode())
        .isZero();
    assertThat(image).content().startsWith("<svg").contains("all shards: acknowledgement p99");

    Path oldReport = directory.resolve("version-0.1.json");
    Files.writeString(
        oldReport,
        Files.readString(merged)
            .replaceAll("\"(ack_to_delivery|two_round_trips)_ms\":\\{[^}]*},", ""));
    assertThat(oldReport).content().doesNotContain("two_round_trips_ms");
    assertThat(runCommand("bench", "plot", oldReport, "--html", image).exitCode()).isZero();

    CommandResult incomplete = runCommand("bench", "merge", first);
    assertThat(incomplete.exitCode()).isOne();
    assertThat(incomplete.output()).contains("the report of shard 1/2 is missing");
    runCommand("bench", "merge", merged).assertError(1, "is not the report of a run with --shard");
    runCommand("bench", "plot", page, "--html", image).assertError(1, "is not a benchmark report");
    runCommand("bench", "plot", merged, "--svg=throughput-by-groups=" + image)
        .assertError(1, "too few points");
  }

  private List<JsonNode> runShards(List<Path> reportFiles) throws Exception {
    Path workload = Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    List<CompletableFuture<CommandResult>> results = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(512L << 20)
                .diskBudget(1L << 30)
                .start();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      String startAt = "--start-at=" + (System.currentTimeMillis() + SET_UP_TIMEOUT.toMillis());
      for (Path file : reportFiles) {
        String shard = "--shard=" + results.size() + "/" + reportFiles.size();
        results.add(
            CompletableFuture.supplyAsync(
                () ->
                    runCommand(
                        "bench",
                        "run",
                        workload,
                        "--server=" + cluster.getServers(),
                        shard,
                        startAt,
                        "--output=json",
                        "--report",
                        file),
                executor));
      }
    }
    return results.stream().map(result -> result.join().parseJson()).toList();
  }
}
