package io.pomelo.server.admin;

import io.pomelo.client.AdminClient;
import io.pomelo.protocol.metadata.ClusterSetting;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the controller from replacing the nodes that a {@link RollingRestart} stops. The pause has
 * an end time, so it expires if the command dies.
 */
final class ReplacementPause {
  private static final ClusterSetting SETTING = ClusterSetting.REPLACEMENT_PAUSED_UNTIL;

  private final AdminClient admin;

  /** The operator's value, which {@link #endPause} restores. */
  private String previousValue = "";

  private @Nullable String ownValue;

  ReplacementPause(AdminClient admin) {
    this.admin = admin;
  }

  /** Makes the pause last at least {@code duration}, by the clock of the controller's leader. */
  void extendPause(ClusterView view, Duration duration) throws IOException {
    if (!view.hasControllerVersion(SETTING.getFirstFormatVersion())) {
      return;
    }
    int leaderId = view.getLeader(ClusterView.CONTROLLER).nodeId();
    long nowMs = Objects.requireNonNull(view.reports().get(leaderId)).status().wallTimeMs();
    Instant endTime = Instant.ofEpochMilli(nowMs).plus(duration);
    String value = fetchValue();
    if (!value.equals(ownValue)) {
      previousValue = value;
    }
    if (value.isEmpty() || Instant.parse(value).isBefore(endTime)) {
      ownValue = storeValue(endTime.toString());
    }
  }

  /** Keeps a value that an operator has set meanwhile. */
  void endPause() {
    if (ownValue != null && ownValue.equals(fetchValue())) {
      storeValue(previousValue);
    }
  }

  private String fetchValue() {
    return admin.describeCluster().getSettings().getValue(SETTING);
  }

  private String storeValue(String value) {
    return admin.getCluster().changeSettings(Map.of(SETTING.getKey(), value)).getValue(SETTING);
  }
}
