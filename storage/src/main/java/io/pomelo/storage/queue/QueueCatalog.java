package io.pomelo.storage.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * The offsets and files of every queue, and the files of the journal: what a checkpoint records.
 * The layout is flat arrays and immutable lists, so that a copy does not visit each queue.
 *
 * <p>A queue's files end at its <i>unwritten offset</i>. The entries from there to its end offset
 * are in its tail and in the journal. Only {@link #retireFiles} leaves holes between files.
 */
final class QueueCatalog implements Encodable {
  private static final int FORMAT_VERSION = 1;

  private long[] endOffsets = {};
  private long[] unwrittenOffsets = {};
  private List<List<QueueFile>> filesByQueue = new ArrayList<>();
  private List<QueueFile> journalFiles = List.of();
  private long diskBytes;
  private long totalRetiredBytes;

  /** Removed since the last snapshot, so the previous checkpoint may reference them. */
  private List<QueueFile> retiredFiles = new ArrayList<>();

  static QueueCatalog decode(ByteBuf source) throws IOException {
    int version = source.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new IOException("queue catalog version is " + version + ", expected " + FORMAT_VERSION);
    }
    QueueCatalog catalog = new QueueCatalog();
    int queueCount = Wire.readCount(source);
    catalog.ensureQueueCount(queueCount);
    for (int queueId = 0; queueId < queueCount; queueId++) {
      catalog.unwrittenOffsets[queueId] = Wire.readVarLong(source);
      catalog.endOffsets[queueId] = catalog.unwrittenOffsets[queueId] + Wire.readVarLong(source);
      catalog.setFiles(queueId, Wire.readList(source, QueueFile::decode));
    }
    catalog.journalFiles = Wire.readList(source, QueueFile::decode);
    Wire.readList(source, QueueFile::decode).forEach(catalog::addRetiredFile);
    catalog.diskBytes = catalog.listLiveFiles().stream().mapToLong(QueueFile::getLength).sum();
    return catalog;
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(FORMAT_VERSION);
    Wire.writeVarInt(target, getQueueCount());
    for (int queueId = 0; queueId < getQueueCount(); queueId++) {
      Wire.writeVarLong(target, unwrittenOffsets[queueId]);
      Wire.writeVarLong(target, getUnwrittenCount(queueId));
      Wire.writeList(target, filesByQueue.get(queueId));
    }
    Wire.writeList(target, journalFiles);
    Wire.writeList(target, retiredFiles);
  }

  /** Returns a copy for another thread. The retired files move to the copy. */
  QueueCatalog takeSnapshot() {
    QueueCatalog snapshot = new QueueCatalog();
    snapshot.endOffsets = Arrays.copyOf(endOffsets, getQueueCount());
    snapshot.unwrittenOffsets = Arrays.copyOf(unwrittenOffsets, getQueueCount());
    snapshot.filesByQueue = new ArrayList<>(filesByQueue);
    snapshot.journalFiles = journalFiles;
    snapshot.diskBytes = diskBytes;
    snapshot.retiredFiles = takeRetiredFiles();
    return snapshot;
  }

  int getQueueCount() {
    return filesByQueue.size();
  }

  long getDiskBytes() {
    return diskBytes;
  }

  /** Returns the size of all files that this instance has listed as retired. */
  long getTotalRetiredBytes() {
    return totalRetiredBytes;
  }

  long getStartOffset(int queueId) {
    List<QueueFile> files = getFiles(queueId);
    return files.isEmpty() ? getUnwrittenOffset(queueId) : files.getFirst().firstOffset();
  }

  long getUnwrittenOffset(int queueId) {
    if (queueId == QueueFile.JOURNAL_QUEUE_ID) {
      return journalFiles.isEmpty() ? 0 : journalFiles.getLast().endOffset();
    }
    return queueId < unwrittenOffsets.length ? unwrittenOffsets[queueId] : 0;
  }

  long getEndOffset(int queueId) {
    return queueId < endOffsets.length ? endOffsets[queueId] : 0;
  }

  long getUnwrittenCount(int queueId) {
    return getEndOffset(queueId) - getUnwrittenOffset(queueId);
  }

  void setUnwrittenOffset(int queueId, long offset) {
    unwrittenOffsets[queueId] = offset;
  }

  /** Returns the offset of a new entry. */
  long allocateOffset(int queueId) {
    ensureQueueCount(queueId + 1);
    return endOffsets[queueId]++;
  }

  /** Returns the files of a queue or of the journal, oldest first. */
  List<QueueFile> getFiles(int queueId) {
    if (queueId == QueueFile.JOURNAL_QUEUE_ID) {
      return journalFiles;
    }
    return queueId < getQueueCount() ? filesByQueue.get(queueId) : List.of();
  }

  /** Returns the first offset from {@code offset} on that is not discarded. */
  long findStoredOffset(int queueId, long offset) {
    return offset >= getUnwrittenOffset(queueId) || getFiles(queueId).isEmpty()
        ? Math.max(offset, getUnwrittenOffset(queueId))
        : Math.max(offset, getFile(queueId, offset).firstOffset());
  }

  /** Returns the file of a written entry, or the next file if the entry is discarded. */
  QueueFile getFile(int queueId, long offset) {
    for (QueueFile file : getFiles(queueId)) {
      if (offset < file.endOffset()) {
        return file;
      }
    }
    throw new IllegalStateException("no file of queue " + queueId + " holds offset " + offset);
  }

  List<QueueFile> listLiveFiles() {
    List<QueueFile> files = new ArrayList<>(journalFiles);
    filesByQueue.forEach(files::addAll);
    return files;
  }

  /** Adds {@code file} as the last of its queue, replacing an earlier description of it. */
  void putLastFile(QueueFile file) {
    List<QueueFile> files = new ArrayList<>(getFiles(file.queueId()));
    if (!files.isEmpty() && files.getLast().firstOffset() == file.firstOffset()) {
      diskBytes -= files.removeLast().getLength();
    }
    files.add(file);
    diskBytes += file.getLength();
    setFiles(file.queueId(), files);
  }

  /** Retires the longest prefix of the queue's files that match {@code isObsolete}. */
  void retireOldestFiles(int queueId, Predicate<QueueFile> isObsolete) {
    List<QueueFile> files = getFiles(queueId);
    int retiredCount = 0;
    while (retiredCount < files.size() && isObsolete.test(files.get(retiredCount))) {
      QueueFile file = files.get(retiredCount++);
      diskBytes -= file.getLength();
      addRetiredFile(file);
    }
    if (retiredCount > 0) {
      setFiles(queueId, files.subList(retiredCount, files.size()));
    }
  }

  /** Retires the matching files. The last one stays while any other does. */
  void retireFiles(int queueId, Predicate<QueueFile> isObsolete) {
    retireOldestFiles(queueId, isObsolete);
    List<QueueFile> files = getFiles(queueId);
    List<QueueFile> keptFiles = new ArrayList<>();
    for (QueueFile file : files) {
      if (file.equals(files.getLast()) || !isObsolete.test(file)) {
        keptFiles.add(file);
      } else {
        diskBytes -= file.getLength();
        addRetiredFile(file);
      }
    }
    if (keptFiles.size() < files.size()) {
      setFiles(queueId, keptFiles);
    }
  }

  /** Returns whether any entry of {@code file} is still stored. */
  boolean isLive(QueueFile file) {
    return findStoredOffset(file.queueId(), file.firstOffset()) < file.endOffset();
  }

  void addRetiredFile(QueueFile file) {
    retiredFiles.add(file);
    totalRetiredBytes += file.getLength();
  }

  List<QueueFile> getRetiredFiles() {
    return retiredFiles;
  }

  List<QueueFile> takeRetiredFiles() {
    List<QueueFile> files = retiredFiles;
    retiredFiles = new ArrayList<>();
    return files;
  }

  private void setFiles(int queueId, List<QueueFile> files) {
    if (queueId == QueueFile.JOURNAL_QUEUE_ID) {
      journalFiles = List.copyOf(files);
    } else {
      filesByQueue.set(queueId, List.copyOf(files));
    }
  }

  private void ensureQueueCount(int queueCount) {
    if (queueCount > endOffsets.length) {
      int capacity = Math.max(queueCount, 2 * endOffsets.length);
      endOffsets = Arrays.copyOf(endOffsets, capacity);
      unwrittenOffsets = Arrays.copyOf(unwrittenOffsets, capacity);
    }
    while (filesByQueue.size() < queueCount) {
      filesByQueue.add(List.of());
    }
  }
}
