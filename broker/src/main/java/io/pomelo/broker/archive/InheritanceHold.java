package io.pomelo.broker.archive;

import io.pomelo.storage.archive.ArchiveHolds;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreMarker;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The hold with which a restored group keeps the original, which may still run, from deleting the
 * files that it has inherited. It never inherits more, so the first content stays sufficient. Every
 * method blocks.
 */
final class InheritanceHold {
  private final StoreClient client;
  private final long ownerId;
  private final String key;
  private volatile boolean isReleased;

  InheritanceHold(StoreClient client, int groupId, long ownerId) {
    this.client = client;
    this.ownerId = ownerId;
    key = ArchiveHolds.formatKey(groupId, "owner-" + HexFormat.of().toHexDigits(ownerId));
  }

  void acquireHold(StoreMarker marker, List<Manifest> manifests) throws ObjectStoreException {
    marker.checkPresence(client.getStore());
    List<Manifest> inherited = selectInheritedFiles(manifests);
    if (!inherited.isEmpty()) {
      ArchiveHolds.writeHold(client.getStore(), key, inherited);
      marker.checkPresence(client.getStore());
    }
  }

  /** No replica may be able to return to a state before {@code manifests}. */
  void releaseIfUnused(List<Manifest> manifests) throws ObjectStoreException {
    if (!isReleased && selectInheritedFiles(manifests).isEmpty()) {
      client.getStore().deleteObjects(List.of(key));
      isReleased = true;
    }
  }

  private List<Manifest> selectInheritedFiles(List<Manifest> manifests)
      throws ObjectStoreException {
    Set<Manifest> inherited = new LinkedHashSet<>();
    for (Manifest manifest : manifests) {
      inherited.add(client.getReader().getTree().selectInheritedFiles(manifest, ownerId));
    }
    inherited.remove(Manifest.EMPTY);
    return new ArrayList<>(inherited);
  }
}
