package io.pomelo.server.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreePortsTest {
  private static final int PORT_COUNT = 12;

  /** Without reservations, 32 random ranges overlap in 7 of 10 repetitions. */
  @RepeatedTest(20)
  void unboundPortsOfAnEarlierSelectionAreNotSelectedAgain() throws IOException {
    List<Integer> ports = new ArrayList<>();
    for (int selection = 0; selection < 32; selection++) {
      int basePort = FreePorts.findBasePort(PORT_COUNT);
      IntStream.range(basePort, basePort + PORT_COUNT).forEach(ports::add);
    }
    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void smallSelectionsCannotFragmentTheRangeOfLargeOnes() throws IOException {
    assertThat(FreePorts.findBasePort(PORT_COUNT)).isLessThan(26_000);
    assertThat(FreePorts.findBasePort(120)).isBetween(26_000, 32_768 - 120);
  }

  @ParameterizedTest
  @CsvSource({"36, 10000", "36, 18004", "36, 31996", "120, 10000", "120, 31996"})
  void onlyFreeGapIsFound(int portCount, int freeBasePort) throws IOException {
    assertThat(FreePorts.selectBasePort(portCount, basePort -> basePort == freeBasePort))
        .isEqualTo(freeBasePort);
  }

  @Test
  void selectionFailsWithoutAFreeGap() {
    assertThatIOException()
        .isThrownBy(() -> FreePorts.selectBasePort(36, _ -> false))
        .withMessage("found no 36 consecutive free ports that start between 10000 and 32000");
  }

  @Test
  void successiveClustersRetainABoundedPortCount() throws IOException {
    for (int selection = 0; selection < 32; selection++) {
      FreePorts.findBasePort(36);
    }
    assertThat(FreePorts.countReservedPorts())
        .isBetween(FreePorts.MAX_RESERVED_PORT_COUNT - 36, FreePorts.MAX_RESERVED_PORT_COUNT);
  }
}
