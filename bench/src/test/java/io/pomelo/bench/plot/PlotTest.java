package io.pomelo.bench.plot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.report.ReportBuilder;
import io.pomelo.bench.report.Shard;
import io.pomelo.bench.report.TestRecords;
import java.io.ByteArrayInputStream;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlotTest {
  private static final String LABEL = "<b>R&D's 100%</b>";
  private static final List<PlottedRun> RUNS =
      List.of(createRun(LABEL, 1), createRun(LABEL, 3), createRun("peer", 1));

  @ParameterizedTest
  @EnumSource
  void rendersWellFormedSvgInWhichLabelsStayText(Plot plot) throws Exception {
    String svg = plot.renderSvg(RUNS).orElseThrow();
    String text =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(new ByteArrayInputStream(svg.getBytes(UTF_8)))
            .getDocumentElement()
            .getTextContent();
    assertThat(text).contains(LABEL);
    assertThat(svg).doesNotContain("NaN", "Infinity");
  }

  @Test
  void pageOfOneRunHasOnlyTimePlotsWithItsEvents() {
    assertThat(HtmlReport.renderPage(RUNS.subList(0, 1), "a < b\nc"))
        .contains("Latency over time", "Throughput over time", "timer burst", "a &lt; b\nc")
        .containsSubsequence("</table>", "<svg")
        .doesNotContain("against", "<b>");
  }

  private static PlottedRun createRun(String label, int groupCount) {
    return new PlottedRun(
        label,
        ReportBuilder.buildReport(
            TestRecords.createRecord(Shard.SINGLE, groupCount, 100 * groupCount, 2_000)));
  }
}
