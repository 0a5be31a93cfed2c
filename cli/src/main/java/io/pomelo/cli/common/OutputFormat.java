package io.pomelo.cli.common;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Formats records and maps. Record components appear in declaration order, in snake case. */
public enum OutputFormat {
  TABLE {
    @Override
    public String formatObject(Object value) {
      JsonNode object = MapperHolder.MAPPER.valueToTree(value);
      return alignColumns(
          object
              .propertyStream()
              .map(field -> List.of(field.getKey(), formatCell(field.getValue())))
              .toList());
    }

    @Override
    String formatRows(String listName, List<?> rows) {
      if (rows.isEmpty()) {
        return "No " + listName.replace('_', ' ') + ".";
      }
      JsonNode array = MapperHolder.MAPPER.valueToTree(rows);
      List<List<String>> lines = new ArrayList<>();
      lines.add(
          array.get(0).propertyNames().stream()
              .map(name -> name.toUpperCase(Locale.ROOT))
              .toList());
      array.forEach(row -> lines.add(row.valueStream().map(OutputFormat::formatCell).toList()));
      return alignColumns(lines);
    }
  },

  JSON {
    @Override
    public String formatObject(Object value) {
      return MapperHolder.MAPPER.writeValueAsString(value);
    }

    @Override
    String formatRows(String listName, List<?> rows) {
      return formatObject(Map.of(listName, rows));
    }
  };

  /** Defers loading Jackson, which commands that print no result do not need. */
  private static final class MapperHolder {
    static final JsonMapper MAPPER =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
            .build();
  }

  public abstract String formatObject(Object value);

  abstract String formatRows(String listName, List<?> rows);

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static String formatCell(JsonNode value) {
    if (value.isNull()) {
      return "-";
    }
    return value.isString()
        ? TerminalText.quoteIfNeeded(value.asString())
        : TerminalText.escapeJson(value.toString());
  }

  private static String alignColumns(List<List<String>> lines) {
    int[] widths = new int[lines.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> cells : lines) {
      for (int column = 0; column < cells.size(); column++) {
        widths[column] = Math.max(widths[column], cells.get(column).length());
      }
    }
    return lines.stream().map(cells -> padCells(cells, widths)).collect(Collectors.joining("\n"));
  }

  private static String padCells(List<String> cells, int[] widths) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < cells.size(); column++) {
      line.append(cells.get(column)).repeat(' ', widths[column] - cells.get(column).length() + 2);
    }
    return line.toString().stripTrailing();
  }
}
