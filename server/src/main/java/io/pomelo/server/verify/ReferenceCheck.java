package io.pomelo.server.verify;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.broker.queue.QueueMerges;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.raft.OfflineReplica;
import io.pomelo.storage.repair.Findings;
import io.pomelo.storage.repair.Findings.Invariant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares references, which arrive in position order, with their records and with each other. */
final class ReferenceCheck {
  private static final int BATCH_BYTES = 4 << 20;

  private final OfflineReplica replica;
  private final Broker broker;
  private final Findings findings;
  private final List<Reference> batch = new ArrayList<>();
  private long batchBytes;
  private @Nullable Reference lastIndexEntry;

  ReferenceCheck(OfflineReplica replica, Broker broker, Findings findings) {
    this.replica = replica;
    this.broker = broker;
    this.findings = findings;
  }

  void checkReference(Reference reference) {
    // A running merge has staged a second entry for each message that it has copied.
    if (reference.isIndexEntry() && !QueueMerges.isStaged(reference.queueId())) {
      if (lastIndexEntry != null && lastIndexEntry.position() == reference.position()) {
        addFinding(Invariant.I2, reference, "indexes the same message as " + lastIndexEntry);
      }
      lastIndexEntry = reference;
    }
    if (reference.size() < MessageRecord.HEADER_SIZE || reference.size() > MessageRecord.MAX_SIZE) {
      addFinding(Invariant.I1, reference, "has a size that no record has");
      return;
    }
    batch.add(reference);
    batchBytes += reference.size();
    if (batchBytes >= BATCH_BYTES) {
      flushBatch();
    }
  }

  void flushBatch() {
    checkRecords(batch);
    batch.clear();
    batchBytes = 0;
  }

  private void checkRecords(List<Reference> references) {
    long[] positions = references.stream().mapToLong(Reference::position).toArray();
    int[] sizes = references.stream().mapToInt(Reference::size).toArray();
    int[] checksums = references.stream().mapToInt(Reference::checksum).toArray();
    ByteBuf records;
    try {
      records =
          replica.awaitRead(
              callback ->
                  broker
                      .getRecordReader()
                      .readRecords(positions, sizes, checksums, sizes.length, callback));
    } catch (IOException e) {
      locateFailure(references, e);
      return;
    }
    for (Reference reference : references) {
      if (!reference.matchesRecord(broker.getQueues(), records, records.readerIndex())) {
        addFinding(Invariant.I1, reference, "points at a record with another queue, tag or key");
      }
      records.skipBytes(reference.size());
    }
    records.release();
  }

  private void locateFailure(List<Reference> references, IOException failure) {
    if (references.size() == 1) {
      addFinding(
          Invariant.I1,
          references.getFirst(),
          "points at no intact record: " + failure.getMessage());
    } else {
      checkRecords(references.subList(0, references.size() / 2));
      checkRecords(references.subList(references.size() / 2, references.size()));
    }
  }

  private void addFinding(Invariant invariant, Reference reference, String problem) {
    Path file =
        reference.isIndexEntry()
            ? broker
                .getQueues()
                .getIndexStore()
                .locateEntry(reference.queueId(), reference.offset())
            : replica.getStateDirectory();
    findings.addFinding(invariant, file, reference + " " + problem);
  }
}
