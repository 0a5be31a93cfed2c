package io.pomelo.cli.bench;

import io.pomelo.bench.generator.MaxRateSearch.Trial;
import io.pomelo.bench.plot.PlottedRun;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.report.Percentiles;
import io.pomelo.bench.report.RunRecord;
import io.pomelo.protocol.Units;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A file that {@code --report} wrote. */
record ReportFile(Path path, JsonNode root) {
  private static final long MAX_FILE_BYTES = 256 << 20;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  static ReportFile readFile(Path path) throws IOException {
    if (Files.size(path) > MAX_FILE_BYTES) {
      throw new IOException(path + " is above the limit of " + Units.formatSize(MAX_FILE_BYTES));
    }
    try (InputStream input = Files.newInputStream(path)) {
      JsonNode root = MAPPER.readTree(input);
      if (!root.has("run")) {
        throw new IOException(
            path
                + " is not a benchmark report: "
                + (root.isMissingNode() ? "it is empty" : "it has no field 'run'"));
      }
      return new ReportFile(path, root);
    } catch (JacksonException e) {
      throw createError(path, e);
    }
  }

  PlottedRun toPlottedRun(String label) throws IOException {
    if (root instanceof ObjectNode fields) {
      // Reports of version 0.1 lack these fields.
      for (String name : List.of("ack_to_delivery_ms", "two_round_trips_ms")) {
        fields.putIfAbsent(name, MAPPER.valueToTree(new Percentiles(0, 0, 0, 0, 0)));
      }
    }
    BenchReport report = convertNode(root, BenchReport.class);
    return root.hasNonNull("trials")
        ? new PlottedRun(label, report, List.of(convertNode(root.get("trials"), Trial[].class)))
        : new PlottedRun(label, report);
  }

  RunRecord toShardRecord() throws IOException {
    if (!root.hasNonNull("shard_record")) {
      throw new IOException(path + " is not the report of a run with --shard");
    }
    return convertNode(root.get("shard_record"), RunRecord.class);
  }

  private <T> T convertNode(JsonNode node, Class<T> type) throws IOException {
    try {
      return MAPPER.treeToValue(node, type);
    } catch (JacksonException e) {
      throw createError(path, e);
    }
  }

  private static IOException createError(Path path, JacksonException cause) {
    return new IOException(
        path + " is not a benchmark report: " + cause.getOriginalMessage(), cause);
  }
}
