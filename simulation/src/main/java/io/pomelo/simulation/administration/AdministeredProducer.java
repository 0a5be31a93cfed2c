package io.pomelo.simulation.administration;

import io.pomelo.client.Message;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.simulation.workload.SimulatedClient;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Sends plain, delayed and transactional messages to both administered topics. */
final class AdministeredProducer {
  private static final int KEY_COUNT = 6;
  private static final List<String> TOPICS =
      List.of(MessageHistory.DURABLE_TOPIC, MessageHistory.DISPOSABLE_TOPIC);

  private final Kernel kernel;
  private final SeededRandom random;
  private final MessageHistory history;
  private final SimulatedClient process;
  private final BooleanSupplier isActive;
  private final TransactionProducer producer;
  private final Map<String, Boolean> decisionsById = new HashMap<>();

  /** Prepared transactions whose local part still runs. A check leaves them open. */
  private final Set<String> runningIds = new HashSet<>();

  AdministeredProducer(
      Kernel kernel, MessageHistory history, SimulatedClient process, BooleanSupplier isActive) {
    this.kernel = kernel;
    this.history = history;
    this.process = process;
    this.isActive = isActive;
    random = kernel.getRandom();
    producer =
        process
            .getClient()
            .newTransactionProducer(
                "billing",
                check -> resolveState(check.transactionId()),
                ProducerOptions.DEFAULT.withBlockWhenFull(false));
  }

  void scheduleOperation() {
    process.scheduleStep(
        random.nextLong(100 * Kernel.MILLISECOND),
        () -> {
          if (isActive.getAsBoolean()) {
            String key = "key-" + random.nextInt(KEY_COUNT);
            if (random.nextBoolean(0.3)) {
              prepareTransaction(key);
            } else {
              sendMessage(key);
            }
            scheduleOperation();
          }
        });
  }

  private void sendMessage(String key) {
    MessageHistory.Entry entry = drawEntry(key, /* isTransactional= */ false);
    process.handleResult(
        producer.sendAsync(createMessage(entry)),
        _ -> entry.mustArrive = isDurable(entry),
        failure -> entry.mayArrive = !(failure instanceof SendRefusedException));
  }

  private void prepareTransaction(String key) {
    List<MessageHistory.Entry> entries =
        IntStream.range(0, random.nextInt(1, 3))
            .mapToObj(_ -> drawEntry(key, /* isTransactional= */ true))
            .toList();
    process.handleResult(
        producer.prepareAsync(entries.stream().map(this::createMessage).toList()),
        transaction -> {
          runningIds.add(transaction.getId());
          process.scheduleStep(
              random.nextLogUniform(Kernel.MILLISECOND, 6 * Kernel.SECOND),
              () -> decideTransaction(transaction, entries));
        },
        _ -> {});
  }

  private void decideTransaction(Transaction transaction, List<MessageHistory.Entry> entries) {
    runningIds.remove(transaction.getId());
    boolean isCommitted =
        decisionsById.computeIfAbsent(transaction.getId(), _ -> random.nextBoolean(0.8));
    // The timeout of the disposable topic may roll the whole transaction back.
    boolean isDurable = entries.stream().allMatch(AdministeredProducer::isDurable);
    for (MessageHistory.Entry entry : entries) {
      entry.mayArrive = isCommitted;
      entry.mustArrive = isCommitted && isDurable;
    }
    process.handleResult(
        isCommitted ? transaction.commitAsync() : transaction.rollbackAsync(),
        _ -> entries.forEach(entry -> entry.mustArrive = isCommitted && isDurable(entry)),
        failure -> {
          if (failure instanceof TransactionConflictException && isDurable) {
            process.reportUnexpected(failure);
          }
        });
  }

  private TransactionState resolveState(String transactionId) {
    if (runningIds.contains(transactionId)) {
      return TransactionState.UNKNOWN;
    }
    return decisionsById.computeIfAbsent(transactionId, _ -> false)
        ? TransactionState.COMMITTED
        : TransactionState.ROLLED_BACK;
  }

  private MessageHistory.Entry drawEntry(String key, boolean isTransactional) {
    String topic = random.chooseElement(TOPICS);
    long dueAtMs = random.nextBoolean(0.2) ? kernel.getWallTimeMs() + random.nextLong(5_000) : 0;
    return history.addEntry(topic, key, dueAtMs, isTransactional, random.nextBoolean(0.02));
  }

  private Message createMessage(MessageHistory.Entry entry) {
    byte[] body =
        ByteBuffer.allocate((int) random.nextLogUniform(Integer.BYTES, 2_000))
            .putInt(entry.index)
            .array();
    Message.Builder builder = Message.builder(entry.topic).key(entry.key).body(body);
    return (entry.dueAtMs == 0 ? builder : builder.deliverAt(Instant.ofEpochMilli(entry.dueAtMs)))
        .build();
  }

  private static boolean isDurable(MessageHistory.Entry entry) {
    return entry.topic.equals(MessageHistory.DURABLE_TOPIC);
  }
}
