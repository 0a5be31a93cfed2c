package io.pomelo.storage.archive;

import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.StoreConnection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Searches and edits manifests, and blocks. An edit changes no page: it uploads new ones and
 * returns a new root, which has fewer than a page of entries for each level.
 */
public final class ManifestTree {
  /** Names the pages of one edit. */
  @FunctionalInterface
  public interface PageNamer {
    FileId createId(long position, int level);
  }

  private final ObjectStore store;
  private final int groupId;
  private final SectionReader sections;
  private final ArchiveLimits limits;
  private final LoadingCache<FileId, Manifest> pages;

  public ManifestTree(
      ObjectStore store, int groupId, SectionReader sections, ArchiveLimits limits) {
    this.store = store;
    this.groupId = groupId;
    this.sections = sections;
    this.limits = limits;
    pages = new LoadingCache<>(limits.cacheBytes() / 8, Manifest::estimateMemoryBytes);
  }

  /** Throws if a listing of {@code store} lacks an object of {@code manifest}. */
  public static void checkObjects(ObjectStore store, int groupId, Manifest manifest)
      throws ObjectStoreException {
    Set<String> keys = new HashSet<>(store.listAllKeys("group-" + groupId + "/"));
    ArchiveLimits limits = ArchiveLimits.deriveFrom(1 << 28, 1 << 28);
    SectionReader sections =
        new SectionReader(
            new StoreConnection(store, Runnable::run, Runnable::run), groupId, limits);
    ManifestTree tree = new ManifestTree(store, groupId, sections, limits);
    for (long index = 0; index < manifest.countSegments(); index++) {
      tree.checkFile(tree.getSegment(manifest, index).file(), keys);
    }
  }

  /**
   * Throws if a listing lacks an object of the files that one edit has added to {@code manifest},
   * which are those that {@code isNew} selects.
   */
  public void checkNewFiles(Manifest manifest, Predicate<FileId> isNew)
      throws ObjectStoreException {
    for (ManifestEntry entry : manifest.entries()) {
      FileId id = entry.file().id();
      if (isNew.test(id)) {
        checkFile(entry.file(), new HashSet<>(store.listAllKeys(id.formatKeyPrefix(groupId))));
        if (!entry.isSegment()) {
          checkNewFiles(getPage(entry), isNew);
        }
      }
    }
  }

  /** Returns a manifest with the files of {@code manifest} that other owners have written. */
  public Manifest selectInheritedFiles(Manifest manifest, long ownerId)
      throws ObjectStoreException {
    List<ManifestEntry> inherited = new ArrayList<>();
    collectInheritedFiles(manifest, ownerId, inherited);
    return new Manifest(List.copyOf(inherited));
  }

  /** Returns the segment at {@code index}, counted from the oldest. */
  public ManifestEntry getSegment(Manifest manifest, long index) throws ObjectStoreException {
    long remaining = index;
    for (ManifestEntry entry : manifest.entries()) {
      if (remaining < entry.segmentCount()) {
        return entry.isSegment() ? entry : getSegment(getPage(entry), remaining);
      }
      remaining -= entry.segmentCount();
    }
    throw new IndexOutOfBoundsException("the manifest has no segment at index " + index);
  }

  /**
   * Returns the index of the first segment that meets {@code condition}, or the count of segments.
   * A page must meet it if one of its segments does.
   */
  public long findSegment(Manifest manifest, Predicate<ManifestEntry> condition)
      throws ObjectStoreException {
    long index = 0;
    for (ManifestEntry entry : manifest.entries()) {
      if (condition.test(entry)) {
        long found = entry.isSegment() ? 0 : findSegment(getPage(entry), condition);
        if (found < entry.segmentCount()) {
          return index + found;
        }
      }
      index += entry.segmentCount();
    }
    return index;
  }

  /** Returns the index of the first segment that ends above {@code position}. */
  public long findSegmentAbove(Manifest manifest, long position) throws ObjectStoreException {
    return findSegment(manifest, entry -> entry.getEndPosition() > position);
  }

  public boolean containsFile(Manifest manifest, FileId id) throws ObjectStoreException {
    for (ManifestEntry entry : manifest.entries()) {
      if (entry.getEndPosition() >= id.position()) {
        return entry.file().id().equals(id)
            || (entry.file().id().level() > id.level()
                && entry.startPosition() < id.position()
                && containsFile(getPage(entry), id));
      }
    }
    return false;
  }

  /** Appends {@code segment}. All files of {@code root} stay in the result. */
  public Manifest addSegment(Manifest root, ManifestEntry segment, PageNamer namer)
      throws ObjectStoreException {
    List<ManifestEntry> entries = new ArrayList<>(root.entries());
    entries.add(segment);
    for (int level = 0; entries.size() >= limits.pageEntries(); level++) {
      List<ManifestEntry> last =
          entries.subList(entries.size() - limits.pageEntries(), entries.size());
      if (last.getFirst().file().id().level() != level) {
        break;
      }
      ManifestEntry page = uploadPage(new Manifest(List.copyOf(last)), level + 1, namer);
      last.clear();
      entries.add(page);
    }
    return new Manifest(List.copyOf(entries));
  }

  /**
   * Removes the segments that end at {@code endPositions}, and passes each file that the result
   * lacks to {@code onRemoved}.
   */
  public Manifest removeSegments(
      Manifest manifest,
      NavigableSet<Long> endPositions,
      PageNamer namer,
      Consumer<FileId> onRemoved)
      throws ObjectStoreException {
    List<ManifestEntry> entries = new ArrayList<>();
    for (ManifestEntry entry : manifest.entries()) {
      if (endPositions
          .subSet(entry.startPosition(), false, entry.getEndPosition(), true)
          .isEmpty()) {
        entries.add(entry);
        continue;
      }
      onRemoved.accept(entry.file().id());
      Manifest rest =
          entry.isSegment()
              ? Manifest.EMPTY
              : removeSegments(getPage(entry), endPositions, namer, onRemoved);
      if (!rest.entries().isEmpty()) {
        entries.add(uploadPage(rest, entry.file().id().level(), namer));
      }
    }
    return new Manifest(List.copyOf(entries));
  }

  private void checkFile(ArchiveFile file, Set<String> keys) throws ObjectStoreException {
    for (long offset = 0; offset < file.length(); offset += 1L << file.objectShift()) {
      String key = file.formatKey(groupId, offset);
      if (!keys.contains(key)) {
        throw new ObjectStoreException(
            ObjectStoreException.Reason.MISSING, store.formatUrl(key), "");
      }
    }
  }

  /** Returns false at the owner's first segment, which no inherited file follows. */
  private boolean collectInheritedFiles(
      Manifest manifest, long ownerId, List<ManifestEntry> inherited) throws ObjectStoreException {
    for (ManifestEntry entry : manifest.entries()) {
      try {
        if (entry.file().id().ownerId() != ownerId) {
          inherited.add(entry);
        } else if (entry.isSegment()
            || !collectInheritedFiles(getPage(entry), ownerId, inherited)) {
          return false;
        }
      } catch (ObjectStoreException e) {
        if (!e.isOfOneObject()) {
          throw e;
        }
        // An unreadable page may list inherited files.
        inherited.add(entry);
      }
    }
    return true;
  }

  private Manifest getPage(ManifestEntry entry) throws ObjectStoreException {
    return pages.getValue(
        entry.file().id(), () -> Manifest.decode(sections.readHead(entry.file())));
  }

  private ManifestEntry uploadPage(Manifest page, int level, PageNamer namer)
      throws ObjectStoreException {
    List<ManifestEntry> entries = page.entries();
    FileEncoder encoder =
        new FileEncoder(
            groupId,
            namer.createId(entries.getLast().getEndPosition(), level),
            Math.min(limits.objectBytes(), 1 << 16));
    ArchiveFile file = encoder.finishFile(page);
    encoder.uploadObjects(store);
    return new ManifestEntry(
        file,
        entries.getFirst().startPosition(),
        entries.stream().mapToLong(ManifestEntry::lastTimeMs).max().orElseThrow(),
        entries.stream().mapToLong(ManifestEntry::lowestRecordPosition).min().orElseThrow(),
        entries.stream().mapToLong(ManifestEntry::lowestOriginId).min().orElseThrow(),
        entries.stream().mapToLong(ManifestEntry::highestOriginId).max().orElseThrow(),
        page.countSegments(),
        page.countBytes() + file.length());
  }
}
