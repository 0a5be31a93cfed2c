package io.pomelo.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("latency")
class DemoCommandTest {
  @Test
  void keepsThePromisesThroughALeaderKillAndStopsItsNodes() {
    List<ProcessHandle> childrenBefore = ProcessHandle.current().children().toList();
    CommandResult result = CommandResult.runCommand("demo");

    assertThat(result.exitCode()).as(result.errorOutput() + result.output()).isZero();
    assertThat(result.errorOutput())
        .containsSubsequence("Killing the leader", "is the leader", "drain");
    assertThat(result.output()).contains(" 0 failed sends", "All four promises held");
    assertThat(ProcessHandle.current().children()).isSubsetOf(childrenBefore);
  }
}
