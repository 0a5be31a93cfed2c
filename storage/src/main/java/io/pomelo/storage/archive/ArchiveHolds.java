package io.pomelo.storage.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import java.util.List;

/**
 * The holds of one group: objects with the manifests that a backup or a restored copy needs. No
 * leader deletes their files. Every method blocks.
 */
public final class ArchiveHolds {
  public static final String PREFIX = "holds/";
  private static final FileFormat FORMAT = new FileFormat("PHLD", 1);

  private final ObjectStore store;
  private final int groupId;
  private final LoadingCache<String, List<Manifest>> manifestsByKey;

  ArchiveHolds(ObjectStore store, int groupId, ArchiveLimits limits) {
    this.store = store;
    this.groupId = groupId;
    manifestsByKey =
        new LoadingCache<>(
            limits.cacheBytes() / 8,
            manifests -> manifests.stream().mapToLong(Manifest::estimateMemoryBytes).sum());
  }

  /** {@code name} has no dot, and is never used for another holder. */
  public static String formatKey(int groupId, String name) {
    return PREFIX + "group-" + groupId + "/" + name;
  }

  /** Leaves an existing hold unchanged. */
  public static void writeHold(ObjectStore store, String key, List<Manifest> manifests)
      throws ObjectStoreException {
    store.putObjectIfAbsent(
        key, ByteBufUtil.getBytes(FORMAT.encode(target -> Wire.writeList(target, manifests))));
  }

  /** Omits the temporary files of a store in a directory. */
  public List<String> listKeys() throws ObjectStoreException {
    return store.listAllKeys(formatKey(groupId, "")).stream()
        .filter(key -> !key.contains("."))
        .toList();
  }

  public List<Manifest> readHold(String key) throws ObjectStoreException {
    return manifestsByKey.getValue(
        key,
        () -> {
          ByteBuf payload =
              FORMAT.findPayload(
                  Unpooled.wrappedBuffer(store.readRange(key, 0, Integer.MAX_VALUE)));
          if (payload == null) {
            throw new ObjectStoreException(
                ObjectStoreException.Reason.DAMAGED,
                store.formatUrl(key),
                "the checksum or the version does not match");
          }
          return Wire.readList(payload, Manifest::decode);
        });
  }
}
