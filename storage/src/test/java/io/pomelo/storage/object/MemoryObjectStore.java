package io.pomelo.storage.object;

import io.pomelo.storage.object.ObjectStoreException.Reason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * An object store for one thread, with injected faults. It fails a test that overwrites an object.
 */
public final class MemoryObjectStore implements ObjectStore {
  /** Makes listings take several pages. */
  private static final int PAGE_KEYS = 50;

  /** The fate of one request. */
  public enum Fault {
    NONE,
    UNAVAILABLE,
    REFUSED,
    /** It takes effect, and fails. */
    LOST_RESPONSE,
    /** It fails, and takes effect at {@link #completeDelayedRequests}. */
    DELAYED
  }

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final NavigableMap<String, byte[]> substituteObjects = new TreeMap<>();
  private final Map<String, Integer> hashesByUsedKey = new HashMap<>();
  private final List<Runnable> delayedRequests = new ArrayList<>();
  private Supplier<Fault> faults = () -> Fault.NONE;
  private boolean isSubstituted;
  private String location = "memory:";
  private long readCount;
  private long readBytes;

  /** {@code source} is asked once for each request. */
  public void setFaults(Supplier<Fault> source) {
    faults = source;
  }

  /** Directs requests to other, initially no objects, as an unmounted volume does. */
  public void setSubstituted(boolean isSubstituted) {
    this.isSubstituted = isSubstituted;
  }

  /** Changes the start of all URLs, as another setting does. */
  public void setLocation(String location) {
    this.location = location;
  }

  public NavigableMap<String, byte[]> getSubstituteObjects() {
    return substituteObjects;
  }

  public void completeDelayedRequests() {
    delayedRequests.forEach(Runnable::run);
    delayedRequests.clear();
  }

  /** Returns the content itself, which a test may damage. */
  public NavigableMap<String, byte[]> getObjects() {
    return objects;
  }

  public long getReadBytes() {
    return readBytes;
  }

  public long getReadCount() {
    return readCount;
  }

  @Override
  public void putObject(String key, byte[] content) throws ObjectStoreException {
    byte[] copy = content.clone();
    if (hashesByUsedKey.computeIfAbsent(key, _ -> Arrays.hashCode(copy)) != Arrays.hashCode(copy)) {
      throw new AssertionError("key " + key + " is reused for another content");
    }
    Map<String, byte[]> target = getAddressedObjects();
    runRequest(key, () -> target.put(key, copy));
  }

  @Override
  public void putObjectIfAbsent(String key, byte[] content) throws ObjectStoreException {
    byte[] copy = content.clone();
    Map<String, byte[]> target = getAddressedObjects();
    runRequest(key, () -> target.putIfAbsent(key, copy));
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws ObjectStoreException {
    runRequest(key, () -> readCount++);
    readBytes += length;
    byte[] content = getAddressedObjects().get(key);
    if (content == null) {
      throw new ObjectStoreException(Reason.MISSING, formatUrl(key), "");
    }
    return Arrays.copyOfRange(
        content,
        (int) Math.min(offset, content.length),
        (int) Math.min(offset + length, content.length));
  }

  @Override
  public List<String> listKeys(String prefix, String previousKey) throws ObjectStoreException {
    runRequest(prefix, () -> {});
    return getAddressedObjects().tailMap(previousKey, false).keySet().stream()
        .filter(key -> key.startsWith(prefix))
        .limit(PAGE_KEYS)
        .toList();
  }

  @Override
  public void deleteObjects(List<String> keys) throws ObjectStoreException {
    Map<String, byte[]> target = getAddressedObjects();
    runRequest(keys.getFirst(), () -> keys.forEach(target::remove));
  }

  @Override
  public String formatUrl(String key) {
    return location + key;
  }

  private NavigableMap<String, byte[]> getAddressedObjects() {
    return isSubstituted ? substituteObjects : objects;
  }

  private void runRequest(String key, Runnable effect) throws ObjectStoreException {
    Fault fault = faults.get();
    switch (fault) {
      case NONE, LOST_RESPONSE -> effect.run();
      case DELAYED -> delayedRequests.add(effect);
      case UNAVAILABLE, REFUSED -> {}
    }
    if (fault != Fault.NONE) {
      throw new ObjectStoreException(
          fault == Fault.REFUSED ? Reason.REFUSED : Reason.UNAVAILABLE,
          formatUrl(key),
          "the fault " + fault + " was injected");
    }
  }
}
