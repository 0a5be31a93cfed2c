package io.pomelo.bench.plot;

import java.awt.BasicStroke;
import java.awt.Color;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.LogAxis;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.axis.NumberTickUnit;
import org.jfree.chart.axis.ValueAxis;
import org.jfree.chart.plot.ValueMarker;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.chart.ui.RectangleInsets;
import org.jfree.chart.ui.TextAnchor;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;

/** Series of points, with labelled vertical markers and horizontal limits. */
final class LineChart {
  private static final int HEIGHT = 380;
  private static final int MARKER_ROW_HEIGHT = 14;
  private static final int MARKER_ROW_COUNT = 4;
  private static final int MAX_DOTTED_POINTS = 24;
  private static final Color LIMIT_COLOR = new Color(0xb00020);
  private static final BasicStroke SOLID_STROKE =
      new BasicStroke(1.8f, BasicStroke.CAP_BUTT, BasicStroke.JOIN_ROUND);
  private static final BasicStroke DASHED_STROKE =
      new BasicStroke(1.2f, BasicStroke.CAP_BUTT, BasicStroke.JOIN_ROUND, 1, new float[] {4, 3}, 0);

  record Point(double x, double y) {}

  private record Series(String label, Color color, boolean dashed, List<Point> points) {}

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
      allSeries.add(new Series(label, ChartImages.getColor(colorIndex), dashed, sorted));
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
    return allSeries.isEmpty()
        ? Optional.empty()
        : Optional.of(ChartImages.renderSvg(createChart(), HEIGHT));
  }

  private JFreeChart createChart() {
    NumberAxis xAxis = createLinearAxis(xLabel);
    XYLineAndShapeRenderer renderer = new XYLineAndShapeRenderer();
    renderer.setDrawSeriesLineAsPath(true);
    renderer.setLegendItemLabelGenerator((_, index) -> allSeries.get(index).label());
    XYSeriesCollection dataset = new XYSeriesCollection();
    ValueAxis yAxis = logarithmic ? createLogarithmicAxis() : createLinearAxis(yLabel);
    XYPlot plot = new XYPlot(dataset, xAxis, yAxis, renderer);
    JFreeChart chart = ChartImages.createChart(title, plot, true);
    chart.getLegend().setItemLabelPadding(ChartImages.LABEL_PADDING);
    double minY = logarithmic ? yAxis.getLowerBound() : 0;
    for (int index = 0; index < allSeries.size(); index++) {
      Series series = allSeries.get(index);
      XYSeries points = new XYSeries(index);
      series.points().forEach(point -> points.add(point.x(), Math.max(minY, point.y())));
      dataset.addSeries(points);
      renderer.setSeriesPaint(index, series.color());
      renderer.setSeriesStroke(index, series.dashed() ? DASHED_STROKE : SOLID_STROKE);
      renderer.setSeriesShapesVisible(index, series.points().size() <= MAX_DOTTED_POINTS);
    }
    for (Rule limit : limits) {
      plot.addRangeMarker(createMarker(limit, LIMIT_COLOR, TextAnchor.BOTTOM_LEFT));
    }
    for (int index = 0; index < markers.size(); index++) {
      Rule rule = markers.get(index);
      boolean isLeft = rule.value() < xAxis.getRange().getCentralValue();
      ValueMarker marker =
          createMarker(rule, Color.GRAY, isLeft ? TextAnchor.TOP_LEFT : TextAnchor.TOP_RIGHT);
      marker.setLabelOffset(
          new RectangleInsets(index % MARKER_ROW_COUNT * MARKER_ROW_HEIGHT, isLeft ? -4 : 4, 0, 0));
      plot.addDomainMarker(marker);
    }
    return chart;
  }

  /** Returns an axis of the whole decades that contain the positive values and the limits. */
  private LogAxis createLogarithmicAxis() {
    DoubleSummaryStatistics exponents =
        DoubleStream.concat(
                allSeries.stream()
                    .flatMap(series -> series.points().stream())
                    .mapToDouble(Point::y),
                limits.stream().mapToDouble(Rule::value))
            .filter(value -> value > 0)
            .map(Math::log10)
            .summaryStatistics();
    LogAxis axis = new LogAxis(yLabel);
    axis.setRange(
        Math.pow(10, Math.floor(exponents.getMin())),
        Math.pow(10, Math.floor(exponents.getMax()) + 1));
    axis.setTickUnit(new NumberTickUnit(1));
    axis.setNumberFormatOverride(ChartImages.createNumberFormat());
    return axis;
  }

  private static NumberAxis createLinearAxis(String label) {
    NumberAxis axis = new NumberAxis(label);
    axis.setStandardTickUnits(NumberAxis.createIntegerTickUnits(Locale.ROOT));
    return axis;
  }

  private static ValueMarker createMarker(Rule rule, Color color, TextAnchor textAnchor) {
    ValueMarker marker = new ValueMarker(rule.value(), color, DASHED_STROKE);
    marker.setLabel(rule.label());
    marker.setLabelFont(ChartImages.FONT);
    marker.setLabelPaint(color);
    marker.setLabelBackgroundColor(Color.WHITE);
    marker.setLabelTextAnchor(textAnchor);
    return marker;
  }
}
