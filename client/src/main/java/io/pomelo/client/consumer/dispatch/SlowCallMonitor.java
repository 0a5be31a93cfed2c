package io.pomelo.client.consumer.dispatch;

import io.pomelo.client.consumer.context.ConsumerContext;
import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.consumer.pool.HandlerTask;
import io.pomelo.client.consumer.pool.HandlerWorker;
import io.pomelo.client.consumer.queue.BufferedMessage;
import io.pomelo.client.consumer.queue.KeyFifo;
import io.pomelo.client.consumer.queue.MessageBuffer;
import io.pomelo.client.consumer.queue.OwnedQueue;
import io.pomelo.client.consumer.queue.OwnedQueues;
import io.pomelo.protocol.inspection.HandlerFailure;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a handler call that is slow, or never returns, from affecting other keys of its broker
 * group, and reports its key as blocked.
 */
final class SlowCallMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowCallMonitor.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration LOG_INTERVAL = Duration.ofMinutes(1);
  private static final long SLOW_CALL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long BLOCKING_CALL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ConsumerContext context;
  private final OwnedQueues queues;
  private final MessageBuffer messages;
  private final HandlerDispatcher dispatcher;
  private final Deadline nextCheck;
  private final Deadline nextLogLine;

  SlowCallMonitor(
      ConsumerContext context,
      OwnedQueues queues,
      MessageBuffer messages,
      HandlerDispatcher dispatcher) {
    this.context = context;
    this.queues = queues;
    this.messages = messages;
    this.dispatcher = dispatcher;
    this.nextCheck = new Deadline(context.getClock());
    this.nextLogLine = new Deadline(context.getClock());
  }

  /** Returns whether there is a slow call, whose messages may have left the budget. */
  boolean checkCalls() {
    if (!nextCheck.hasPassed()) {
      return false;
    }
    nextCheck.setAfter(CHECK_INTERVAL);
    long nowNanos = context.getClock().getMonotonicNanos();
    // A dropped message is read twice, which pays only if it keeps workers from receiving others.
    boolean needsBudget =
        messages.getBudget().isExhausted() && !context.handlerPool().hasReadyTasks();
    boolean hasSlowCall = false;
    for (HandlerWorker.Call call : context.handlerPool().listRunningCalls()) {
      long durationNanos = nowNanos - call.work().getStartNanos();
      for (HandlerTask task : call.work().listTasks()) {
        if (durationNanos >= SLOW_CALL_NANOS && dispatcher.isRunning(task)) {
          hasSlowCall = true;
          int callIndex = trimFifo(task, needsBudget);
          if (durationNanos >= BLOCKING_CALL_NANOS) {
            reportCall(call, task, task.getFifo().getMessage(callIndex), durationNanos);
          }
        }
      }
    }
    return hasSlowCall;
  }

  /** Removes the messages around those of the call, and returns the call's index in the FIFO. */
  private int trimFifo(HandlerTask task, boolean dropsSuccessors) {
    KeyFifo fifo = task.getFifo();
    int returnedCount = task.seal();
    // Buffered output is acknowledged only after a flush.
    if (context.options().output() == null) {
      messages.acknowledgeMessages(fifo, returnedCount);
      task.addAcknowledged(returnedCount);
      returnedCount = 0;
    }
    if (dropsSuccessors) {
      messages.dropMessages(fifo, returnedCount + task.getCallSize());
    }
    return returnedCount;
  }

  private void reportCall(
      HandlerWorker.Call call, HandlerTask task, BufferedMessage message, long durationNanos) {
    Duration duration = Duration.ofNanos(durationNanos);
    String description = "the handler call has not returned after " + duration.toSeconds() + " s";
    if (nextLogLine.hasPassed()) {
      nextLogLine.setAfter(LOG_INTERVAL);
      LOGGER.warn("The key of {} is blocked: {}", message, description);
    }
    long startMs = context.getClock().getWallTimeMs() - duration.toMillis();
    KeyFifo fifo = task.getFifo();
    if (fifo.getQueue().isStopped()) {
      fifo.setHungCall(
          new KeyFifo.HungCall(
              message,
              new HandlerFailure(message.getAttempt(), startMs, description),
              () -> abandonCall(call, task)));
    }
    // The call may belong to an earlier assignment, and then blocks the key of the current one.
    OwnedQueue queue = queues.findQueue(fifo.getQueue().getQueueId());
    if (queue == null
        || queue.isStopped()
        || queue.isKeyRestricted(fifo.getKey(), context.options().ordering())
        || !queue.mayContain(message)) {
      return;
    }
    if (queue.isAcknowledgedByAssignment(message.getOffset())
        || dispatcher
            .getBlockedKeys()
            .recordFailure(queue, message, description, startMs)
            .isSkipped()) {
      // An operator has dead-lettered or skipped the message, or another owner has handled it.
      if (queue.isPending(message.getOffset())) {
        queue.acknowledgeOffset(message.getOffset());
      }
      abandonCall(call, task);
    } else if (hasAcknowledgedMessage(queue, message, task.getCallSize())) {
      // Only a key's first message is reported, so the leader announces the others with an
      // assignment.
      abandonCall(call, task);
    }
  }

  /** The message that hangs a batch may be another one, which a call of its own then identifies. */
  private void abandonCall(HandlerWorker.Call call, HandlerTask task) {
    call.work().listTasks().forEach(HandlerTask::isolateBatchedMessages);
    dispatcher.abandonTask(task);
    call.interrupt();
  }

  private static boolean hasAcknowledgedMessage(
      OwnedQueue queue, BufferedMessage first, int count) {
    BufferedMessage message = first;
    for (int index = 0; index < count && message != null; index++) {
      if (queue.isAcknowledgedByAssignment(message.getOffset())) {
        return true;
      }
      message = message.getNext();
    }
    return false;
  }
}
