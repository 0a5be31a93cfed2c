package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.client.Message;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.storage.log.LogOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A producer sends as fast as it can, while a stalled backlog is at the start of the log. */
class BacklogCopyScenarioTest {
  private static final long BUDGET_BYTES = 128 << 20;

  /** Copying the backlog takes several send timeouts, as it does with a budget of 100GiB. */
  private static final long DISK_BYTES_PER_SECOND = 4 << 20;

  private static final long COMMAND_LINE_TIMEOUT_MS = 10_000;
  private static final byte[] BODY = new byte[32_000];

  private final Scenario scenario =
      new Scenario(
          1,
          new BrokerOptions(256 << 20, BUDGET_BYTES),
          new ReplicaOptions(
              new LogOptions(
                  BUDGET_BYTES / 128, 1 << 20, /* maxRecycledSegments= */ 4, /* directIo= */ true),
              /* checkpointIntervalBytes= */ BUDGET_BYTES / 32,
              /* catchUpRetentionBytes= */ BUDGET_BYTES / 10,
              /* minFreeDiskBytes= */ 1 << 20));
  private final ScriptedTopic stalled = new ScriptedTopic(scenario, "stalled", 1);
  private final ScriptedTopic bulk = new ScriptedTopic(scenario, "bulk", 1);
  private final List<Throwable> failures = new ArrayList<>();
  private final Machine leader = scenario.awaitLeader();
  private long maxLatencyMs;

  @Test
  void otherTopicsContinueWhileTheBacklogIsCopied() {
    scenario.workload.stopSending();
    scenario.awaitResult(
        new ScriptedClient(scenario).client.newConsumer("bulk").topics("bulk").startAsync(_ -> {}));
    for (long sentBytes = 0; sentBytes < BUDGET_BYTES * 45 / 100; sentBytes += 32L * BODY.length) {
      stalled.sendMessages(Collections.nCopies(32, Message.builder("stalled").body(BODY).build()));
    }
    scenario
        .cluster
        .getMachines()
        .forEach(machine -> machine.getDisk().limitThroughput(20_000, DISK_BYTES_PER_SECOND));

    for (int index = 0; index < 8; index++) {
      sendContinuously();
    }
    scenario.runUntil(
        "the log behind the backlog is free",
        () -> Scenario.getReplica(leader).getStatus().startPosition() > BUDGET_BYTES / 2);
    scenario.runForMs(2000);

    assertThat(failures).isEmpty();
    assertThat(maxLatencyMs).as("longest send").isBetween(1L, COMMAND_LINE_TIMEOUT_MS);
  }

  private void sendContinuously() {
    long startMs = scenario.kernel.getWallTimeMs();
    var _ =
        bulk.sender
            .producer
            .sendAsync(Message.builder("bulk").body(BODY).build())
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    maxLatencyMs =
                        Math.max(maxLatencyMs, scenario.kernel.getWallTimeMs() - startMs);
                  } else {
                    failures.add(failure);
                  }
                  scenario.kernel.scheduleEvent(1, this::sendContinuously);
                });
  }
}
