package io.pomelo.server.layout;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Selects loopback ports for a cluster whose caller does not care which ones it gets.
 *
 * <p>A TCP port is unbound until its node starts, and while that node is stopped. A selection
 * therefore binds the UDP port with the first number of each of its blocks, which excludes the
 * block from later selections of all processes.
 */
public final class FreePorts {
  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  private static final int MIN_BASE_PORT = 10_000;
  private static final int MAX_BASE_PORT = 32_000;

  // Scattered small selections leave no long gap, so large ones have a range of their own.
  private static final int MIN_LARGE_BASE_PORT = 26_000;
  private static final int MIN_LARGE_PORT_COUNT = 48;
  private static final int MAX_LARGE_PORT_COUNT = 768;

  private static final int RANDOM_ATTEMPT_COUNT = 100;
  private static final int BLOCK_SIZE = ClusterLayout.PORTS_PER_NODE;

  // These bound the sockets and ports that a process with many successive clusters retains.
  private static final int MAX_RESERVATION_COUNT = 32;
  static final int MAX_RESERVED_PORT_COUNT = 512;

  /** A cluster and its standby stay reserved, whatever their size. */
  private static final int MIN_RESERVATION_COUNT = 2;

  private static final Queue<List<DatagramSocket>> RESERVATIONS = new ArrayDeque<>();

  private FreePorts() {}

  /**
   * Returns the first of {@code portCount} consecutive ports that are free now, and reserves them.
   */
  public static synchronized int findBasePort(int portCount) throws IOException {
    return selectBasePort(portCount, basePort -> reservePorts(basePort, basePort + portCount));
  }

  /** Returns the first candidate for which {@code tryReservation} returns true. */
  static int selectBasePort(int portCount, IntPredicate tryReservation) throws IOException {
    int maxBasePort = portCount <= MAX_LARGE_PORT_COUNT ? MAX_BASE_PORT : MIN_LARGE_BASE_PORT;
    boolean isLarge = portCount >= MIN_LARGE_PORT_COUNT && portCount <= MAX_LARGE_PORT_COUNT;
    // Random candidates come first, so that ports which have just been released are rarely reused.
    IntStream randomPorts =
        ThreadLocalRandom.current()
            .ints(
                RANDOM_ATTEMPT_COUNT,
                isLarge ? MIN_LARGE_BASE_PORT : MIN_BASE_PORT,
                isLarge ? MAX_BASE_PORT : MIN_LARGE_BASE_PORT)
            .map(port -> port / BLOCK_SIZE * BLOCK_SIZE);
    IntStream allPorts =
        IntStream.iterate(MIN_BASE_PORT, port -> port < maxBasePort, port -> port + BLOCK_SIZE);
    return IntStream.concat(randomPorts, allPorts)
        .filter(tryReservation)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "found no %d consecutive free ports that start between %d and %d"
                        .formatted(portCount, MIN_BASE_PORT, maxBasePort)));
  }

  static synchronized int countReservedPorts() {
    return RESERVATIONS.stream().mapToInt(List::size).sum() * BLOCK_SIZE;
  }

  private static boolean reservePorts(int firstPort, int endPort) {
    List<DatagramSocket> sockets = new ArrayList<>();
    try {
      // The blocks come first, because probing a TCP port would make its owner's bind fail.
      for (int port = firstPort; port < endPort; port += BLOCK_SIZE) {
        sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
      for (int port = firstPort; port < endPort; port++) {
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
    } catch (IOException e) {
      sockets.forEach(DatagramSocket::close);
      return false;
    }
    RESERVATIONS.add(sockets);
    while (RESERVATIONS.size() > MAX_RESERVATION_COUNT
        || (RESERVATIONS.size() > MIN_RESERVATION_COUNT
            && countReservedPorts() > MAX_RESERVED_PORT_COUNT)) {
      RESERVATIONS.remove().forEach(DatagramSocket::close);
    }
    return true;
  }
}
