package io.pomelo.bench.plot;

import java.awt.Paint;
import java.text.NumberFormat;
import java.util.List;
import java.util.Optional;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.CategoryAxis;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.labels.ItemLabelAnchor;
import org.jfree.chart.labels.ItemLabelPosition;
import org.jfree.chart.labels.StandardCategoryItemLabelGenerator;
import org.jfree.chart.plot.CategoryPlot;
import org.jfree.chart.plot.PlotOrientation;
import org.jfree.chart.renderer.category.BarRenderer;
import org.jfree.chart.renderer.category.StandardBarPainter;
import org.jfree.chart.ui.TextAnchor;
import org.jfree.data.category.DefaultCategoryDataset;

/** The plot with one bar for each run. Runs with the same label have the same color. */
final class ThroughputBars {
  private static final int BASE_HEIGHT = 70;
  private static final int HEIGHT_PER_BAR = 40;

  private ThroughputBars() {}

  static Optional<String> plotThroughput(List<PlottedRun> runs) {
    if (runs.size() < 2) {
      return Optional.empty();
    }
    NumberFormat format = ChartImages.createNumberFormat();
    DefaultCategoryDataset dataset = new DefaultCategoryDataset();
    for (PlottedRun run : runs) {
      String verdict = run.report().withinLimits() ? "" : " (not within limits)";
      dataset.addValue(
          Math.rint(run.report().sustainedPerS()),
          "rate",
          (dataset.getColumnCount() + 1) + ". " + run.label() + verdict);
    }
    List<String> labels = runs.stream().map(PlottedRun::label).distinct().toList();
    BarRenderer renderer =
        new BarRenderer() {
          @Override
          public Paint getItemPaint(int row, int column) {
            return ChartImages.getColor(labels.indexOf(runs.get(column).label()));
          }
        };
    NumberAxis rateAxis = new NumberAxis();
    rateAxis.setNumberFormatOverride(format);
    rateAxis.setUpperMargin(0.15);
    CategoryPlot plot = new CategoryPlot(dataset, new CategoryAxis(), rateAxis, renderer);
    plot.setOrientation(PlotOrientation.HORIZONTAL);
    JFreeChart chart = ChartImages.createChart("Sustained messages per second", plot, false);
    plot.getDomainAxis().setCategoryLabelPositionOffset((int) ChartImages.LABEL_PADDING.getRight());
    renderer.setBarPainter(new StandardBarPainter());
    renderer.setDefaultItemLabelGenerator(new StandardCategoryItemLabelGenerator("{2}", format));
    renderer.setDefaultPositiveItemLabelPosition(
        new ItemLabelPosition(ItemLabelAnchor.OUTSIDE3, TextAnchor.CENTER_LEFT));
    renderer.setDefaultItemLabelsVisible(true);
    return Optional.of(ChartImages.renderSvg(chart, BASE_HEIGHT + runs.size() * HEIGHT_PER_BAR));
  }
}
