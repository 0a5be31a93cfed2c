package io.pomelo.storage.queue;

import java.util.List;

/**
 * One write of whole blocks. It owns {@code entries}, which no thread modifies.
 *
 * @param file the file as it is after the write
 */
record FileAppend(QueueFile file, int firstBlockIndex, EntryBatch entries) {
  /** Plans to extend the last of a queue's {@code files} if possible, and else to create one. */
  static FileAppend planAppend(
      int queueId,
      List<QueueFile> files,
      EntryBatch entries,
      EntryFormat format,
      int maxFileBlocks) {
    QueueFile base =
        files.isEmpty()
                || files.getLast().isSealed()
                || files.getLast().format() != format
                || files.getLast().blockCount() >= maxFileBlocks
            ? new QueueFile(
                queueId,
                entries.getFirstOffset(),
                entries.getFirstOffset(),
                0,
                entries.getAttribute(0),
                0,
                false,
                format)
            : files.getLast();
    QueueFile extended =
        new QueueFile(
            queueId,
            base.firstOffset(),
            entries.getEndOffset(),
            base.blockCount() + format.countBlocks(entries.getCount()),
            base.firstAttribute(),
            entries.getAttribute(entries.getCount() - 1),
            false,
            format);
    return new FileAppend(extended, base.blockCount(), entries);
  }

  boolean createsFile() {
    return firstBlockIndex == 0;
  }
}
