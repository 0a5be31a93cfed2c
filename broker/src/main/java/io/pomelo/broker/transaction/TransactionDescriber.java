package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.ImportedIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes open transactions. Their keys are only in the log, so this reads off-thread. */
final class TransactionDescriber {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionDescriber.class);
  private static final int MAX_BATCH_SIZE = 256;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final RecordReader recordReader;
  private final RecordIds recordIds;
  private final QueueTable queues;
  private final OpenTransactions transactions;
  private final HeldMessages messages;
  private final ImportedIds importedIds;

  TransactionDescriber(
      RecordReader recordReader,
      RecordIds recordIds,
      QueueTable queues,
      OpenTransactions transactions,
      HeldMessages messages,
      ImportedIds importedIds) {
    this.importedIds = importedIds;
    this.recordReader = recordReader;
    this.recordIds = recordIds;
    this.queues = queues;
    this.transactions = transactions;
    this.messages = messages;
  }

  /** Returns an empty string if the topic of the half message was deleted. */
  String getTopicName(int message) {
    TopicMetadata topic =
        queues.findTopic(messages.getQueueId(message), messages.getPosition(message));
    return topic == null ? "" : topic.name();
  }

  Batch newBatch() {
    return new Batch();
  }

  /**
   * Transactions described by one read. Their fields are copied, so they may be decided meanwhile.
   */
  final class Batch {
    private final List<Function<String, TransactionDescription>> descriptionsByKey =
        new ArrayList<>();
    private final long[] positions = new long[MAX_BATCH_SIZE];
    private final int[] sizes = new int[MAX_BATCH_SIZE];
    private final int[] checksums = new int[MAX_BATCH_SIZE];
    private final List<Long> unreadablePositions = new ArrayList<>();
    private final Map<Long, GlobalRecordId> origins = new LinkedHashMap<>();
    private int byteCount;

    int getSize() {
      return descriptionsByKey.size();
    }

    boolean isFull() {
      return getSize() == MAX_BATCH_SIZE || byteCount >= MAX_BATCH_BYTES;
    }

    void addTransaction(int transaction) {
      addTransaction(transaction, transactions.getFirstMessage(transaction), 0);
    }

    /** Describes a transaction by the topic and key of {@code message}, which is one of its own. */
    void addTransaction(int transaction, int message, int waitingCount) {
      long id = recordIds.toId(transactions.getPosition(transaction));
      GlobalRecordId origin = importedIds.findId(transactions.getPosition(transaction));
      if (origin != null) {
        origins.put(id, origin);
      }
      positions[getSize()] = messages.getPosition(message);
      sizes[getSize()] = messages.getSize(message);
      checksums[getSize()] = messages.getChecksum(message);
      byteCount += messages.getSize(message);
      String topic = getTopicName(message);
      String producerGroup = transactions.getProducerGroup(transaction);
      int messageCount = transactions.getMessageCount(transaction);
      long preparedAtMs = transactions.getPreparedAtMs(transaction);
      int checkCount = transactions.getCheckCount(transaction);
      descriptionsByKey.add(
          key ->
              new TransactionDescription(
                  id,
                  producerGroup,
                  topic,
                  key,
                  messageCount,
                  preparedAtMs,
                  checkCount,
                  waitingCount));
    }

    void readDescriptions(Consumer<TransactionList> callback) {
      readRange(0, getSize(), /* omitsUnreadable= */ false, new ArrayList<>(), callback);
    }

    /**
     * Omits a transaction until its record is repaired, because a checker may decide by the key.
     */
    void readChecks(Consumer<TransactionList> callback) {
      readRange(0, getSize(), /* omitsUnreadable= */ true, new ArrayList<>(), callback);
    }

    /**
     * Reads from {@code start} to the batch's end. It halves a failed read to isolate the damage.
     */
    private void readRange(
        int start,
        int count,
        boolean omitsUnreadable,
        List<TransactionDescription> descriptions,
        Consumer<TransactionList> callback) {
      if (count == 0) {
        callback.accept(new TransactionList(descriptions, unreadablePositions, origins));
        return;
      }
      int end = start + count;
      recordReader.readRecords(
          Arrays.copyOfRange(positions, start, end),
          Arrays.copyOfRange(sizes, start, end),
          Arrays.copyOfRange(checksums, start, end),
          count,
          new ReadCallback() {
            @Override
            public void onRead(ByteBuf records) {
              int index = records.readerIndex();
              for (int i = start; i < end; i++) {
                descriptions.add(
                    descriptionsByKey.get(i).apply(MessageRecord.getKey(records, index)));
                index += sizes[i];
              }
              records.release();
              readRange(end, getSize() - end, omitsUnreadable, descriptions, callback);
            }

            @Override
            public void onFailure(IOException failure) {
              if (count > 1) {
                readRange(start, count / 2, omitsUnreadable, descriptions, callback);
                return;
              }
              LOGGER.warn("Cannot read the key of a transaction: {}", failure.getMessage());
              if (!omitsUnreadable) {
                descriptions.add(descriptionsByKey.get(start).apply(""));
                unreadablePositions.add(descriptions.getLast().position());
              }
              readRange(end, Math.min(1, getSize() - end), omitsUnreadable, descriptions, callback);
            }
          });
    }
  }
}
