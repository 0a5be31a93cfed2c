package io.pomelo.storage.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.storage.object.ObjectStoreException.Reason;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The object that gives a store to one cluster.
 *
 * @param storeId tells apart two stores of the same cluster
 */
public record StoreMarker(UUID clusterId, UUID storeId) {
  private static final String KEY = "pomelo-store";
  private static final Pattern CONTENT =
      Pattern.compile(
          "version 1\ncluster (%1$s)\nstore (%1$s)\n"
              .formatted("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}"));
  private static final int MAX_BYTES = 256;

  /** Returns null if no cluster has used {@code store}. */
  public static @Nullable StoreMarker readMarker(ObjectStore store) throws ObjectStoreException {
    byte[] content;
    try {
      content = store.readRange(KEY, 0, MAX_BYTES);
    } catch (ObjectStoreException e) {
      if (e.getReason() == Reason.MISSING) {
        return null;
      }
      throw e;
    }
    Matcher matcher = CONTENT.matcher(new String(content, UTF_8));
    if (!matcher.matches()) {
      throw new ObjectStoreException(Reason.DAMAGED, store.formatUrl(KEY), "it names no cluster");
    }
    return new StoreMarker(UUID.fromString(matcher.group(1)), UUID.fromString(matcher.group(2)));
  }

  /** Writes this marker unless {@code store} has one, and returns the one that it has then. */
  public StoreMarker claimStore(ObjectStore store) throws ObjectStoreException {
    StoreMarker marker = readMarker(store);
    if (marker == null) {
      store.putObjectIfAbsent(
          KEY, "version 1\ncluster %s\nstore %s\n".formatted(clusterId, storeId).getBytes(UTF_8));
      marker = readMarker(store);
    }
    if (marker == null) {
      throw new ObjectStoreException(Reason.MISSING, store.formatUrl(KEY), "it was just written");
    }
    marker.checkCluster(store, clusterId);
    return marker;
  }

  /**
   * Throws unless {@code store} has this marker now. An unmounted volume, for example, has none.
   */
  public void checkPresence(ObjectStore store) throws ObjectStoreException {
    StoreMarker marker = readMarker(store);
    if (marker != null) {
      marker.checkCluster(store, clusterId);
    }
    if (!equals(marker)) {
      throw new ObjectStoreException(
          Reason.REFUSED,
          store.formatUrl(""),
          "it is not the store that has this group's history; mount its volume, or give all nodes the object-store whose %s names store %s"
              .formatted(KEY, storeId));
    }
  }

  public void checkCluster(ObjectStore store, UUID expectedClusterId) throws ObjectStoreException {
    if (!clusterId.equals(expectedClusterId)) {
      throw new ObjectStoreException(
          Reason.REFUSED,
          store.formatUrl(""),
          "it belongs to another cluster, " + clusterId + "; set object-store to an unused prefix");
    }
  }
}
