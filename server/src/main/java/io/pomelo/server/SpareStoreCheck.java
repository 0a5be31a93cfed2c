package io.pomelo.server;

import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreConnection;
import io.pomelo.storage.object.StoreMarker;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which object store a node without a group can read, so that it joins no group whose
 * archive is elsewhere. Used on the replica thread.
 */
final class SpareStoreCheck {
  private static final long CHECK_INTERVAL_MS = 5000;

  private final NodeEnvironment environment;
  private @Nullable UUID storeId;
  private boolean isChecking;
  private long nextCheckMs = Long.MIN_VALUE;

  SpareStoreCheck(NodeEnvironment environment) {
    this.environment = environment;
  }

  /** Returns the result of the last check, and starts the next one if that is due. */
  @Nullable UUID pollStoreId() {
    StoreConnection connection = environment.objectStore();
    if (connection != null && !isChecking && environment.clock().getMonotonicMs() >= nextCheckMs) {
      isChecking = true;
      UUID previousId = storeId;
      environment
          .brokerExecutors()
          .supplyIo(
              connection.writers(),
              () -> readStoreId(connection.store(), previousId),
              result -> {
                storeId = result.orElse(null);
                isChecking = false;
                nextCheckMs = environment.clock().getMonotonicMs() + CHECK_INTERVAL_MS;
              });
    }
    return storeId;
  }

  /** An outage of the store keeps {@code previousId}, so that it blocks no replacement. Blocks. */
  private static Optional<UUID> readStoreId(ObjectStore store, @Nullable UUID previousId) {
    try {
      return Optional.ofNullable(StoreMarker.readMarker(store)).map(StoreMarker::storeId);
    } catch (ObjectStoreException e) {
      return Optional.ofNullable(previousId)
          .filter(_ -> e.getReason() == ObjectStoreException.Reason.UNAVAILABLE);
    }
  }
}
