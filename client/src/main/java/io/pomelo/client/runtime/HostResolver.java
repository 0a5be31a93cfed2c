package io.pomelo.client.runtime;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Orders the addresses of a server for connection attempts. The JVM caches a name for 30 s, and a
 * library cannot change that, so a name is looked up without that cache once it has failed.
 * Thread-safe.
 */
final class HostResolver {
  private static final int MAX_FAILURE_COUNT = 64;

  private final Function<String, List<InetAddress>> cachedLookup;
  private final Function<String, List<InetAddress>> uncachedLookup;
  private final Map<ServerAddress, List<InetAddress>> refreshedAddresses =
      new ConcurrentHashMap<>();
  private final Set<ServerAddress> runningRefreshes = ConcurrentHashMap.newKeySet();

  /** The most recent failure is last. */
  private final Map<ServerAddress, List<InetAddress>> failedAddresses = new ConcurrentHashMap<>();

  HostResolver(
      Function<String, List<InetAddress>> cachedLookup,
      Function<String, List<InetAddress>> uncachedLookup) {
    this.cachedLookup = cachedLookup;
    this.uncachedLookup = uncachedLookup;
  }

  /** Returns the addresses, with those that have failed at the end. It blocks. */
  List<InetAddress> resolveAddresses(ServerAddress server) {
    Set<InetAddress> addresses = new LinkedHashSet<>();
    // A refresh is used once, so that it cannot outlive the JVM's cache entry.
    List<InetAddress> refreshed = refreshedAddresses.remove(server);
    addresses.addAll(cachedLookup.apply(server.host()));
    if (refreshed != null) {
      addresses.addAll(refreshed);
    }
    for (InetAddress failed : failedAddresses.getOrDefault(server, List.of())) {
      if (addresses.remove(failed)) {
        addresses.add(failed);
      }
    }
    return List.copyOf(addresses);
  }

  void recordFailure(ServerAddress server, InetAddress address) {
    failedAddresses.compute(
        server,
        (key, previous) -> {
          List<InetAddress> failures = new ArrayList<>();
          if (previous != null && previous.size() < MAX_FAILURE_COUNT) {
            failures.addAll(previous);
          }
          failures.remove(address);
          failures.add(address);
          return failures;
        });
  }

  /** Looks the name up for the next {@link #resolveAddresses}. It blocks. */
  void refreshAddresses(ServerAddress server) {
    if (runningRefreshes.add(server)) {
      try {
        refreshedAddresses.put(server, uncachedLookup.apply(server.host()));
      } finally {
        runningRefreshes.remove(server);
      }
    }
  }
}
