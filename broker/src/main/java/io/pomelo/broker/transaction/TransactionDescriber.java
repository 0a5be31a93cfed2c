package io.pomelo.broker.transaction;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.RecordIds;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  TransactionDescriber(
      RecordReader recordReader,
      RecordIds recordIds,
      QueueTable queues,
      OpenTransactions transactions,
      HeldMessages messages) {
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
      positions[getSize()] = messages.getPosition(message);
      sizes[getSize()] = messages.getSize(message);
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

    void readDescriptions(java.util.function.Consumer<TransactionList> callback) {
      if (getSize() == 0) {
        callback.accept(new TransactionList(List.of()));
        return;
      }
      recordReader.readRecords(
          positions,
          sizes,
          getSize(),
          new ReadCallback() {
            @Override
            public void onRead(ByteBuf records) {
              List<TransactionDescription> descriptions = new ArrayList<>();
              int index = records.readerIndex();
              for (int i = 0; i < getSize(); i++) {
                descriptions.add(
                    descriptionsByKey.get(i).apply(MessageRecord.getKey(records, index)));
                index += sizes[i];
              }
              records.release();
              callback.accept(new TransactionList(descriptions));
            }

            @Override
            public void onFailure(IOException failure) {
              // Checks resolve by id, so a damaged local record must not prevent them.
              LOGGER.warn(
                  "Cannot read the keys of {} transactions: {}", getSize(), failure.getMessage());
              callback.accept(
                  new TransactionList(
                      descriptionsByKey.stream()
                          .map(description -> description.apply(""))
                          .toList()));
            }
          });
    }
  }
}
