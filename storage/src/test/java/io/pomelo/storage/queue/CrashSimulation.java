package io.pomelo.storage.queue;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Drives a store as a replica does, from one seed: it applies a log of commands, runs I/O tasks in
 * random order, keeps two checkpoints, and crashes before random file operations. It recovers from
 * either checkpoint or from a snapshot, with a new memory budget, and replays the log.
 */
public abstract class CrashSimulation {
  private static final int STEP_COUNT = 6000;

  private record PublishedCheckpoint(Checkpoint content, int commandCount, Map<Path, Long> files) {}

  private static final class SimulatedCrash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  protected final RandomGenerator random;
  protected QueueStoreEnvironment environment = new QueueStoreEnvironment();

  private final ArrayDeque<PublishedCheckpoint> checkpoints = new ArrayDeque<>();
  private MemoryCheckpointBuilder unpublishedCheckpoint;
  private int capturedCommandCount;
  private int appliedCommandCount;
  private int operationsUntilCrash;
  private int crashCount;

  protected CrashSimulation(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Opens the store at a checkpoint that covers the first {@code commandCount} commands. */
  protected abstract void openStore(Checkpoint checkpoint, int commandCount, long memoryBudgetBytes)
      throws IOException;

  /** Applies a command, generating it if it is new. Returns false if the store is not ready. */
  protected abstract boolean applyCommand(int commandIndex);

  protected abstract void pollStore();

  protected abstract void captureCheckpoint(CheckpointBuilder builder);

  /** Starts a random query, whose result is compared with the model. */
  protected abstract void startQuery();

  protected abstract void verifyFinalState();

  public final void run() throws IOException {
    checkpoints.add(new PublishedCheckpoint(Checkpoint.EMPTY, 0, Map.of()));
    restart();
    for (int step = 0; step < STEP_COUNT; step++) {
      try {
        runRandomStep();
      } catch (SimulatedCrash e) {
        crashCount++;
        restart();
      }
    }
    restart();
    operationsUntilCrash = Integer.MAX_VALUE;
    assertThat(crashCount).isPositive();
    assertThat(appliedCommandCount).isGreaterThan(50);
    verifyFinalState();
    assertThat(environment.fileSystem.getOpenHandleCount()).isZero();
  }

  private void runRandomStep() {
    int choice = random.nextInt(100);
    if (choice < 30) {
      if (applyCommand(appliedCommandCount)) {
        appliedCommandCount++;
      }
    } else if (choice < 50) {
      pollStore();
    } else if (choice < 57) {
      startQuery();
    } else if (choice < 63) {
      advanceCheckpoint();
    } else {
      for (int i = random.nextInt(12); i > 0; i--) {
        environment.executors.runRandomTask(random);
      }
    }
  }

  private void advanceCheckpoint() {
    if (unpublishedCheckpoint == null) {
      unpublishedCheckpoint = new MemoryCheckpointBuilder();
      capturedCommandCount = appliedCommandCount;
      captureCheckpoint(unpublishedCheckpoint);
    } else if (unpublishedCheckpoint.isReady()) {
      checkpoints.add(
          new PublishedCheckpoint(
              unpublishedCheckpoint.publish(),
              capturedCommandCount,
              unpublishedCheckpoint.getReferencedFiles()));
      unpublishedCheckpoint = null;
      if (checkpoints.size() > 2) {
        checkpoints.removeFirst();
      }
    }
  }

  private void restart() throws IOException {
    operationsUntilCrash = Integer.MAX_VALUE;
    if (random.nextInt(4) == 0) {
      environment.executors.discardAll();
      environment.fileSystem.simulateProcessKill();
    } else {
      environment.simulatePowerLoss(random);
    }
    if (checkpoints.size() == 2 && random.nextInt(3) == 0) {
      checkpoints.removeLast();
    }
    PublishedCheckpoint checkpoint = checkpoints.getLast();
    if (random.nextInt(5) == 0) {
      environment = environment.installSnapshot(checkpoint.files());
      checkpoints.clear();
      checkpoints.add(checkpoint);
    }
    unpublishedCheckpoint = null;
    appliedCommandCount = checkpoint.commandCount();
    openStore(checkpoint.content(), appliedCommandCount, 8L << random.nextInt(10, 16));

    operationsUntilCrash = random.nextInt(600);
    environment.fileSystem.setFaultInjector(
        (_, _) -> {
          if (--operationsUntilCrash < 0) {
            throw new SimulatedCrash();
          }
        });
  }
}
