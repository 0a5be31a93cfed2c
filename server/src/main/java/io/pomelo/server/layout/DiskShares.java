package io.pomelo.server.layout;

import io.pomelo.server.config.DefaultBudgets;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.math.BigDecimal;

/** Divides the default disk budget among the nodes of a host, whose data has one parent. */
final class DiskShares {
  private static final int DECIMAL_SCALE = 2;

  private DiskShares() {}

  /** Returns false if an operator has chosen the budget of this one of {@code nodeCount} nodes. */
  static boolean hasDefaultShare(Settings node, int nodeCount) {
    return node.findText(Setting.DISK_BUDGET).map(formatShare(nodeCount)::equals).orElse(true);
  }

  /** Writes nothing for a host's only node, unless that has a value to replace. */
  static void setShare(Settings node, int nodeCount) {
    if (nodeCount > 1 || node.findText(Setting.DISK_BUDGET).isPresent()) {
      node.set(Setting.DISK_BUDGET, formatShare(nodeCount));
    }
  }

  private static String formatShare(int nodeCount) {
    return BigDecimal.valueOf(DefaultBudgets.DISK_PERCENT * 100L / nodeCount, DECIMAL_SCALE)
            .stripTrailingZeros()
            .toPlainString()
        + "%";
  }
}
