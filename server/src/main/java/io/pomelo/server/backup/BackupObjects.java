package io.pomelo.server.backup;

import io.pomelo.storage.archive.ArchiveHolds;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.ManifestTree;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The archive's objects in {@code store}, which backups refer to instead of copying them. */
public record BackupObjects(ObjectStore store) {
  private static final Pattern HOLD_KEY = Pattern.compile(".*/backup-(\\d{1,9})-.*");

  /** Throws with the name of a missing object. It reads only the manifests' pages. */
  public void checkObjects(BackupManifest manifest) throws ObjectStoreException {
    for (Map.Entry<Integer, Manifest> archive : manifest.decodeArchives().entrySet()) {
      ManifestTree.checkObjects(store, archive.getKey(), archive.getValue());
    }
  }

  void acquireHolds(int number, BackupManifest manifest) throws ObjectStoreException {
    for (Map.Entry<Integer, Manifest> archive : manifest.decodeArchives().entrySet()) {
      ArchiveHolds.writeHold(
          store,
          ArchiveHolds.formatKey(archive.getKey(), "backup-" + number + "-" + manifest.timeMs()),
          List.of(archive.getValue()));
    }
  }

  /** Deletes the holds of all backups but {@code keptNumbers}. */
  void releaseHolds(List<Integer> keptNumbers, BackupFiles files) throws IOException {
    for (String key : store.listAllKeys(ArchiveHolds.PREFIX)) {
      Matcher hold = HOLD_KEY.matcher(key);
      if (hold.matches() && !keptNumbers.contains(Integer.valueOf(hold.group(1)))) {
        files.confirmLock();
        store.deleteObjects(List.of(key));
      }
    }
  }
}
