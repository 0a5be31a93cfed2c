package io.pomelo.bench.plot;

import java.awt.Color;
import java.awt.Font;
import java.awt.FontFormatException;
import java.awt.Rectangle;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.apache.batik.svggen.SVGGraphics2D;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.StandardChartTheme;
import org.jfree.chart.ui.RectangleInsets;
import org.w3c.dom.Element;

/** The common style of the charts, and their conversion to SVG. */
final class ChartImages {
  static final int WIDTH = 880;
  static final Font FONT = loadFont().deriveFont(12f);

  /** A viewer that lacks the font may draw a label wider than it was measured. */
  static final RectangleInsets LABEL_PADDING = new RectangleInsets(2, 2, 2, 28);

  /** The Okabe-Ito colors, which readers with a color vision deficiency can tell apart. */
  private static final List<Integer> COLORS =
      List.of(0x0072b2, 0xd55e00, 0x009e73, 0xcc79a7, 0xe69f00, 0x56b4e9, 0x000000);

  private ChartImages() {}

  static Color getColor(int index) {
    return new Color(COLORS.get(index % COLORS.size()));
  }

  static NumberFormat createNumberFormat() {
    return NumberFormat.getInstance(Locale.ROOT);
  }

  /** Returns a styled chart. That resets the series' colors and strokes, so set those afterward. */
  static JFreeChart createChart(String title, org.jfree.chart.plot.Plot plot, boolean hasLegend) {
    StandardChartTheme theme = new StandardChartTheme("report");
    theme.setExtraLargeFont(FONT.deriveFont(16f));
    theme.setLargeFont(FONT);
    theme.setRegularFont(FONT);
    theme.setPlotBackgroundPaint(Color.WHITE);
    theme.setPlotOutlinePaint(Color.LIGHT_GRAY);
    theme.setRangeGridlinePaint(Color.LIGHT_GRAY);
    JFreeChart chart = new JFreeChart(title, FONT, plot, hasLegend);
    theme.apply(chart);
    return chart;
  }

  /** Returns the {@code svg} element alone, so that a page can include it. */
  static String renderSvg(JFreeChart chart, int height) {
    try {
      SVGGraphics2D graphics =
          new SVGGraphics2D(
              DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder().newDocument());
      Rectangle bounds = new Rectangle(WIDTH, height);
      graphics.setSVGCanvasSize(bounds.getSize());
      graphics.setFont(FONT);
      chart.draw(graphics, bounds);
      Element root = graphics.getRoot();
      root.setAttribute("viewBox", "0 0 " + WIDTH + " " + height);
      root.appendChild(graphics.getDOMFactory().createElement("style"))
          .setTextContent("text { font-family: Roboto, Arial, sans-serif; }");
      StringWriter writer = new StringWriter();
      graphics.stream(root, writer, /* useCss= */ false, /* escaped= */ false);
      String document = writer.toString();
      // The ids of clip paths must be unique within a page, which has one chart for each title.
      String idPrefix = "clip" + Integer.toHexString(chart.getTitle().getText().hashCode());
      return Markup.replaceControlCharacters(document.substring(document.indexOf("<svg")))
          .replaceAll("(?<=id=\"|\"url\\(#)clipPath", idPrefix);
    } catch (IOException | ParserConfigurationException e) {
      throw new IllegalStateException("cannot write chart '" + chart.getTitle().getText() + "'", e);
    }
  }

  /**
   * AWT's initialization fails on a machine without fonts, unless it has an empty configuration.
   */
  private static Font loadFont() {
    try (InputStream input =
        ChartImages.class.getResourceAsStream(
            "/com/formdev/flatlaf/fonts/roboto/Roboto-Regular.ttf")) {
      Path configuration = Files.createTempFile("pomelo-fonts-", ".properties");
      configuration.toFile().deleteOnExit();
      Files.writeString(configuration, "version=1\nsequence.allfonts=default\n");
      System.setProperty("sun.awt.fontconfig", configuration.toString());
      System.setProperty("java.awt.headless", "true");
      return Font.createFont(Font.TRUETYPE_FONT, input);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot load the charts' font", e);
    } catch (FontFormatException e) {
      throw new IllegalStateException("the charts' font is invalid", e);
    }
  }
}
