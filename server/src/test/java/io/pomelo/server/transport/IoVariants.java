package io.pomelo.server.transport;

import io.pomelo.server.config.IoOptions;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.util.List;

/** The configurations that the transport tests run with. */
final class IoVariants {
  static final String SOURCE = "io.pomelo.server.transport.IoVariants#listOptions";

  private IoVariants() {}

  static List<IoOptions> listOptions() {
    return List.of(
        IoOptions.DEFAULT,
        NodeConfig.parse(
                new Settings()
                    .set(Setting.NODE_ID, 0)
                    .set(Setting.DATA_DIRECTORY, "data")
                    .set(Setting.SOCKET_TRANSPORT, "io_uring")
                    .set(Setting.PEER_COMPRESSION, "lz4")
                    .set(Setting.SPIN_THREADS, "network,replica"))
            .io());
  }
}
