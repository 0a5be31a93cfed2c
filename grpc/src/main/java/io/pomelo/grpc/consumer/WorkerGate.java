package io.pomelo.grpc.consumer;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The executor of one member's handler calls. It starts a virtual thread only while few messages
 * wait for a poll, so the thread count follows what clients have received, not the backlog.
 * Thread-safe.
 */
final class WorkerGate implements Executor {
  private static final int MAX_WAITING_OFFERS = 64;

  private final MemberBudget budget;
  private final Queue<Runnable> deferredWorkers = new ConcurrentLinkedQueue<>();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicInteger waitingOfferCount = new AtomicInteger();

  WorkerGate(MemberBudget budget) {
    this.budget = budget;
  }

  @Override
  public void execute(Runnable worker) {
    deferredWorkers.add(worker);
    startDeferredWorker();
  }

  void addOffer() {
    waitingOfferCount.incrementAndGet();
  }

  void removeOffer() {
    waitingOfferCount.decrementAndGet();
    startDeferredWorker();
  }

  void startDeferredWorker() {
    if (waitingOfferCount.get() >= MAX_WAITING_OFFERS || !budget.permitsWorker(workerCount.get())) {
      return;
    }
    Runnable worker = deferredWorkers.poll();
    if (worker != null) {
      addWorkers(1);
      Thread.startVirtualThread(
          () -> {
            try {
              worker.run();
            } finally {
              addWorkers(-1);
              startDeferredWorker();
            }
          });
    }
  }

  private void addWorkers(int count) {
    workerCount.addAndGet(count);
    budget.addWorkers(count);
  }
}
