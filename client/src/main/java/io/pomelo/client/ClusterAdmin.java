package io.pomelo.client;

import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.SettingTable;
import java.util.Map;

/** Changes the settings and the spares of a cluster. Thread-safe; failures are PomeloExceptions. */
public interface ClusterAdmin {
  /**
   * Changes all of the {@link ClusterSetting}s with these keys, or none, and returns the resulting
   * table. An empty value restores the default. Running nodes apply it within about a second.
   */
  SettingTable changeSettings(Map<String, String> valuesByKey);

  /** Removes a spare, or a node that has been replaced, from the cluster. */
  void removeSpare(int nodeId);
}
