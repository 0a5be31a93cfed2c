package io.pomelo.storage.object;

import java.util.ArrayList;
import java.util.List;

/**
 * Objects under keys such as {@code a/b.0}. Every method blocks, and any thread may call it. A
 * completed write or deletion is durable, and visible to all later reads and listings. One that has
 * failed may take effect, even later.
 */
public interface ObjectStore extends AutoCloseable {
  /** The limit of one listing and of one deletion in S3. */
  int MAX_KEY_COUNT = 1000;

  /** Stores the whole object or nothing. A key must never get two different contents. */
  void putObject(String key, byte[] content) throws ObjectStoreException;

  /** Like {@link #putObject}, but leaves an existing object unchanged. */
  void putObjectIfAbsent(String key, byte[] content) throws ObjectStoreException;

  /** Returns fewer than {@code length} bytes, which is positive, if the object ends earlier. */
  byte[] readRange(String key, long offset, int length) throws ObjectStoreException;

  /**
   * Returns the lowest keys above {@code previousKey} that start with {@code prefix}: at most
   * {@link #MAX_KEY_COUNT}, and none only at the end.
   */
  List<String> listKeys(String prefix, String previousKey) throws ObjectStoreException;

  default List<String> listAllKeys(String prefix) throws ObjectStoreException {
    List<String> keys = new ArrayList<>();
    for (List<String> page = listKeys(prefix, "");
        !page.isEmpty();
        page = listKeys(prefix, page.getLast())) {
      keys.addAll(page);
    }
    return keys;
  }

  /** Deletes 1 to {@link #MAX_KEY_COUNT} objects, which need not exist. */
  void deleteObjects(List<String> keys) throws ObjectStoreException;

  /** Returns the URL of an object, for messages. */
  String formatUrl(String key);

  /** Returns the settings that select this store. */
  default String formatLocation() {
    return formatUrl("");
  }

  @Override
  default void close() {}
}
