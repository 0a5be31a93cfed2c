package io.pomelo.server.admin;

import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.growth.GrowthStatus;
import io.pomelo.server.admin.ClusterHealth.Warning;
import java.io.IOException;
import java.util.List;

/** Asks the controller whether sealed queues of an earlier release remain. */
final class ConversionWarnings {
  private ConversionWarnings() {}

  static List<Warning> fetchWarnings(ClusterView view) {
    long queueCount;
    try {
      queueCount =
          GrowthStatus.decode(
                  view.createClient(view.getLeader(ClusterView.CONTROLLER))
                      .sendRequest(
                          FrameType.DESCRIBE_GROWTH, Encodable.EMPTY, NodeClient.STATUS_TIMEOUT))
              .sealedQueueCount();
    } catch (IOException | PomeloException _) {
      // A controller without a leader is a cause of its own.
      return List.of();
    }
    return queueCount == 0
        ? List.of()
        : List.of(
            new Warning(
                "sealed_queues",
                List.of(),
                "%d sealed queues of an earlier release are not converted yet, so no shard moves; see 'pomelo cluster progress'"
                    .formatted(queueCount)));
  }
}
