package io.pomelo.bench.plot;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Series of points, with labelled vertical markers and horizontal limits. */
final class LineChart {
  private static final int LEFT = 68;
  private static final int RIGHT = Markup.SVG_WIDTH - 24;
  private static final int PLOT_HEIGHT = 260;
  private static final int ROW_HEIGHT = 16;
  private static final double CHARACTER_WIDTH = 6.8;
  private static final int MAX_MARKER_ROWS = 4;
  private static final int MAX_DOTTED_POINTS = 24;

  record Point(double x, double y) {}

  private record Series(String label, String color, boolean dashed, List<Point> points) {}

  private record Rule(String label, double value) {}

  private final String title;
  private final String xLabel;
  private final String yLabel;
  private final boolean logarithmic;
  private final List<Series> allSeries = new ArrayList<>();
  private final List<Rule> markers = new ArrayList<>();
  private final List<Rule> limits = new ArrayList<>();

  LineChart(String title, String xLabel, String yLabel, boolean logarithmic) {
    this.title = title;
    this.xLabel = xLabel;
    this.yLabel = yLabel;
    this.logarithmic = logarithmic;
  }

  /** Ignores a series without a positive value. */
  void addSeries(String label, int colorIndex, boolean dashed, Stream<Point> points) {
    List<Point> sorted = points.sorted(Comparator.comparingDouble(Point::x)).toList();
    if (sorted.stream().anyMatch(point -> point.y() > 0)) {
      allSeries.add(new Series(label, Markup.getColor(colorIndex), dashed, sorted));
    }
  }

  void addMarker(String label, double x) {
    markers.add(new Rule(label, x));
  }

  void addLimit(String label, double y) {
    limits.add(new Rule(label, y));
  }

  /** Returns the image, unless there is no series. */
  Optional<String> renderSvg() {
    return allSeries.isEmpty() ? Optional.empty() : Optional.of(new Renderer().renderChart());
  }

  private Stream<Point> streamPoints() {
    return allSeries.stream().flatMap(series -> series.points().stream());
  }

  /** Lays out, from the top: the title, the legend, the markers' labels and the plot area. */
  private final class Renderer {
    private final Markup body = new Markup();
    private final Axis xAxis = Axis.createLinear(streamPoints().mapToDouble(Point::x));
    private final Axis yAxis;
    private int top = 44;

    Renderer() {
      DoubleStream values =
          DoubleStream.concat(
              streamPoints().mapToDouble(Point::y), limits.stream().mapToDouble(Rule::value));
      yAxis = logarithmic ? Axis.createLogarithmic(values) : Axis.createLinear(values);
    }

    String renderChart() {
      drawLegend();
      drawMarkers();
      drawAxes();
      limits.forEach(this::drawLimit);
      allSeries.forEach(this::drawSeries);
      return Markup.startSvg(title, top + PLOT_HEIGHT + 48).addFragment(body + "</svg>").toString();
    }

    private void drawLegend() {
      double x = LEFT;
      for (Series series : allSeries) {
        double width = 40 + series.label().length() * CHARACTER_WIDTH;
        if (x + width > RIGHT && x > LEFT) {
          x = LEFT;
          top += ROW_HEIGHT;
        }
        drawPath(series, String.format(Locale.ROOT, "M%.1f %d h22", x, top - 4));
        body.addLine("<text x='%.1f' y='%d'>%s</text>", x + 28, top, series.label());
        x += width;
      }
      top += ROW_HEIGHT;
    }

    /** Puts each label in the first row that has space. A marker without one keeps its tooltip. */
    private void drawMarkers() {
      double[] rowEnds = new double[MAX_MARKER_ROWS];
      Map<Rule, Integer> rows = new HashMap<>();
      for (Rule marker : markers) {
        double x = toX(marker.value());
        double width = marker.label().length() * CHARACTER_WIDTH;
        boolean leftAligned = x + width <= RIGHT;
        double start = leftAligned ? x : x - width;
        IntStream.range(0, MAX_MARKER_ROWS)
            .filter(row -> rowEnds[row] <= start)
            .findFirst()
            .ifPresent(
                row -> {
                  rows.put(marker, row);
                  rowEnds[row] = start + width + 8;
                  body.addLine(
                      "<text x='%.1f' y='%d' text-anchor='%s' fill='#666'>%s</text>",
                      leftAligned ? x + 4 : x - 4,
                      top + row * ROW_HEIGHT + 10,
                      leftAligned ? "start" : "end",
                      marker.label());
                });
      }
      int labelTop = top;
      int rowCount = rows.values().stream().reduce(-1, Math::max) + 1;
      top += rowCount * ROW_HEIGHT;
      for (Rule marker : markers) {
        body.addLine(
            "<path d='M%.1f %d V%d' stroke='#888' stroke-dasharray='2 3'><title>%s</title></path>",
            toX(marker.value()),
            labelTop + rows.getOrDefault(marker, rowCount) * ROW_HEIGHT,
            top + PLOT_HEIGHT,
            marker.label());
      }
    }

    private void drawAxes() {
      int bottom = top + PLOT_HEIGHT;
      for (double tick : yAxis.ticks()) {
        body.addLine("<path d='M%d %.1f H%d' stroke='#e4e4e4'/>", LEFT, toY(tick), RIGHT);
        body.addLine(
            "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
            LEFT - 8, toY(tick) + 4, Markup.formatNumber(tick));
      }
      for (double tick : xAxis.ticks()) {
        body.addLine("<path d='M%.1f %d v5' stroke='#888'/>", toX(tick), bottom);
        body.addLine(
            "<text x='%.1f' y='%d' text-anchor='middle'>%s</text>",
            toX(tick), bottom + 19, Markup.formatNumber(tick));
      }
      body.addLine("<path d='M%d %d H%d' stroke='#888'/>", LEFT, bottom, RIGHT);
      body.addLine(
          "<text x='%d' y='%d' text-anchor='middle' fill='#666'>%s</text>",
          (LEFT + RIGHT) / 2, bottom + 38, xLabel);
      body.addLine(
          "<text transform='translate(18 %d) rotate(-90)' text-anchor='middle' fill='#666'>%s</text>",
          top + PLOT_HEIGHT / 2, yLabel);
    }

    private void drawLimit(Rule limit) {
      body.addLine(
          "<path d='M%d %.1f H%d' stroke='#b00020' stroke-opacity='.5' stroke-dasharray='8 4'/>",
          LEFT, toY(limit.value()), RIGHT);
      body.addLine(
          "<text x='%d' y='%.1f' font-size='11' fill='#b00020'>%s</text>",
          LEFT + 4, toY(limit.value()) - 4, limit.label());
    }

    private void drawSeries(Series series) {
      drawPath(
          series,
          series.points().stream()
              .map(point -> String.format(Locale.ROOT, "%.1f %.1f", toX(point.x()), toY(point.y())))
              .collect(Collectors.joining(" L", "M", "")));
      if (series.points().size() <= MAX_DOTTED_POINTS) {
        for (Point point : series.points()) {
          body.addLine(
              "<circle cx='%.1f' cy='%.1f' r='3' fill='%s'><title>%s: %s</title></circle>",
              toX(point.x()),
              toY(point.y()),
              series.color(),
              Markup.formatNumber(point.x()),
              Markup.formatNumber(point.y()));
        }
      }
    }

    private void drawPath(Series series, String path) {
      body.addLine(
          "<path d='%s' fill='none' stroke='%s' stroke-width='%s' stroke-dasharray='%s' stroke-linejoin='round'/>",
          path, series.color(), series.dashed() ? "1.2" : "1.8", series.dashed() ? "4 3" : "none");
    }

    private double toX(double value) {
      return LEFT + xAxis.getFraction(value) * (RIGHT - LEFT);
    }

    private double toY(double value) {
      return top + (1 - yAxis.getFraction(value)) * PLOT_HEIGHT;
    }
  }
}
