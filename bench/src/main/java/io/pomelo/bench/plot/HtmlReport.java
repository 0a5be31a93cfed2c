package io.pomelo.bench.plot;

import io.pomelo.bench.report.BenchReport;
import io.pomelo.protocol.Units;
import java.util.List;
import java.util.stream.Collectors;

/** A page with a table of runs and every plot that they have data for. It loads no other file. */
public final class HtmlReport {
  private static final String STYLE =
      """
      <style>
      body { max-width: 920px; margin: 2em auto; padding: 0 1em; font: 14px system-ui, sans-serif; color: #222; }
      h1 { font-size: 22px; }
      svg { display: block; max-width: 100%; height: auto; margin: 2em 0; }
      table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
      th, td { padding: 6px 8px; border-bottom: 1px solid #ddd; text-align: right; }
      th:first-child, td:first-child { text-align: left; }
      pre { padding: 1em; background: #f5f5f5; font-size: 12px; white-space: pre-wrap; }
      .passed { color: #007a58; }
      .failed { color: #b00020; }
      </style>""";

  private HtmlReport() {}

  /** Returns the page. {@code details} is preformatted text that follows the plots. */
  public static String renderPage(List<PlottedRun> runs, String details) {
    String title =
        "Benchmark: "
            + runs.stream()
                .map(run -> run.report().run().workload().replaceFirst(".*/", ""))
                .distinct()
                .collect(Collectors.joining(", "));
    Markup page =
        new Markup()
            .addFragment(
                "<!doctype html><html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width'>")
            .addLine("<title>%s</title>", title)
            .addFragment(STYLE)
            .addLine("<h1>%s</h1>", title)
            .addFragment(
                "<table><tr><th>Run<th>Groups<th>Queues<th>Body<th>Messages/s<th>Ack p99<th>Delivery p99<th>Violations<th>Verdict");
    runs.forEach(run -> addRow(page, run));
    page.addFragment("</table>");
    for (Plot plot : Plot.values()) {
      plot.renderSvg(runs).ifPresent(page::addFragment);
    }
    return page.addLine("<pre>%s</pre></html>", details.strip()).toString();
  }

  private static void addRow(Markup page, PlottedRun run) {
    BenchReport report = run.report();
    String verdict = report.withinLimits() ? "within limits" : "not within limits";
    page.addLine(
        "<tr><td>%s<td>%d<td>%,d<td>%s<td>%,.0f<td>%.1f ms<td>%.1f ms<td>%,d<td class='%s'>%s",
        run.label(),
        report.run().groupCount(),
        report.run().queueCount(),
        Units.formatSize(report.run().meanBodyBytes()),
        report.sustainedPerS(),
        report.sendAckMs().p99(),
        report.deliveryMs().p99(),
        report.violationCount(),
        report.withinLimits() && report.errors().isEmpty() ? "passed" : "failed",
        report.errors().isEmpty() ? verdict : "error");
  }
}
