package io.pomelo.server.layout;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Selects loopback ports for a cluster whose caller does not care which ones it gets. */
public final class FreePorts {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_BASE_PORT = 10_000;
  private static final int MAX_BASE_PORT = 19_000;
  private static final int MAX_ATTEMPT_COUNT = 100;

  private FreePorts() {}

  /** Returns the first of {@code portCount} consecutive ports that are free now. */
  public static int findBasePort(int portCount) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(MIN_BASE_PORT, MAX_BASE_PORT);
      if (IntStream.range(basePort, basePort + portCount).allMatch(FreePorts::isFree)) {
        return basePort;
      }
    }
    throw new IOException(
        "found no "
            + portCount
            + " consecutive free ports that start between "
            + MIN_BASE_PORT
            + " and "
            + MAX_BASE_PORT);
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
