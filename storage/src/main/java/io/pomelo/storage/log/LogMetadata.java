package io.pomelo.storage.log;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Examines the manifest and the sync markers of a log that is not open. Methods block. */
public final class LogMetadata {
  private LogMetadata() {}

  /** Returns one failure for each of the two copies that is damaged or missing. */
  public static List<CorruptionException> findDamagedManifests(
      Path directory, FileSystem fileSystem) throws IOException {
    return LogManifest.newFile(fileSystem, directory).findDamagedCopies();
  }

  /** Returns one failure for each of the two slots that is damaged or missing. */
  public static List<CorruptionException> findDamagedMarkers(Path directory, FileSystem fileSystem)
      throws IOException {
    return SyncMarkerFile.findDamagedSlots(directory, fileSystem);
  }

  /**
   * Lets a log without an intact sync marker open. It then ends at its last intact entry, and may
   * lack acknowledged ones, so {@code recordLoss} runs first. That includes a log that does not
   * exist. It also runs if one slot is lost entirely, since that may have been the newer one.
   */
  public static void replaceLostMarkers(
      Path directory, FileSystem fileSystem, StorageExecutors.IoTask recordLoss)
      throws IOException {
    if (findDamagedMarkers(directory, fileSystem).size() == SyncMarkerFile.SLOT_COUNT) {
      recordLoss.run();
      if (fileSystem.exists(directory)) {
        SyncMarkerFile.writeVoidMarker(directory, fileSystem);
      }
    } else if (SyncMarkerFile.hasLostSlot(directory, fileSystem)) {
      recordLoss.run();
    }
  }
}
