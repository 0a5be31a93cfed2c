package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.protocol.PomeloException;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Budgets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.exception.MQClientException;
import org.apache.rocketmq.remoting.exception.RemotingException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends random, extreme but legal operations through both protocols to nodes with the smallest
 * budgets. The properties {@code extreme.seed} and {@code extreme.steps} select another or a longer
 * run. The seed fixes each worker's operations, but not their interleaving.
 */
class ExtremeOperationsTest {
  private static final long SEED = Long.getLong("extreme.seed", 1);
  private static final int STEP_COUNT = Integer.getInteger("extreme.steps", 25);
  private static final int WORKER_COUNT = 3;
  private static final int SHARED_TOPIC_COUNT = 4;
  private static final long MEBIBYTE = 1 << 20;

  /** The offsets of deleted queues, the remembered decisions, loaded classes and buffer pools. */
  private static final long HEAP_ALLOWANCE_BYTES = 20 * MEBIBYTE;

  /** The last log segments and the spare ones, the index journal and the checkpoints. */
  private static final long DISK_ALLOWANCE_BYTES = 24 * MEBIBYTE;

  @Test
  void noNodeExitsAndDeletingEverythingReturnsMemoryAndDisk(@TempDir Path directory)
      throws Exception {
    assumeTrue(TestCluster.isPomelo());
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(Budgets.MIN_MEMORY_BYTES)
                .diskBudget(Budgets.MIN_DISK_BYTES)
                .threadCount(2)
                .start();
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      List<NodeProbe> nodes =
          cluster.listNodeIds().stream().map(nodeId -> new NodeProbe(cluster, nodeId)).toList();
      long idleHeapBytes =
          nodes.stream().mapToLong(NodeProbe::measureHeapBytes).max().orElseThrow();
      long idleDiskBytes =
          nodes.stream().mapToLong(NodeProbe::measureDiskBytes).max().orElseThrow();

      runWorkers(cluster, () -> nodes.forEach(NodeProbe::assertRunning));

      AdminClient admin = client.newAdminClient();
      await()
          .atMost(Duration.ofMinutes(3))
          .pollInterval(Duration.ofSeconds(2))
          .untilAsserted(
              () -> {
                // The adapter may still create retry topics for requests that it has received.
                admin.listTopics().forEach(topic -> admin.deleteTopic(topic.name()));
                for (NodeProbe node : nodes) {
                  assertThat(node.listMemoryInUse()).as("state of %s", node).isEmpty();
                  assertThat(node.measureDiskBytes())
                      .as("disk of %s: %s", node, node.measureDirectories())
                      .isLessThan(idleDiskBytes + DISK_ALLOWANCE_BYTES);
                  assertThat(node.measureHeapBytes())
                      .as(() -> "heap of " + node + ": " + node.describeHeap())
                      .isLessThan(idleHeapBytes + HEAP_ALLOWANCE_BYTES);
                }
              });

      admin.createTopic("afterward", 100_000);
      client.newProducer().send(Message.builder("afterward").body("accepted").build());
      nodes.forEach(NodeProbe::assertRunning);
    }
  }

  private static void runWorkers(LocalCluster cluster, Runnable nodeCheck) throws Exception {
    List<Callable<Integer>> workers = new ArrayList<>();
    for (int index = 0; index < WORKER_COUNT; index++) {
      String name = "worker" + index;
      Random random = new Random(SEED * WORKER_COUNT + index);
      workers.add(() -> runWorker(cluster, name, random, nodeCheck));
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> acceptedCount : executor.invokeAll(workers)) {
        assertThat(acceptedCount.get())
            .as("operations that were not refused")
            .isGreaterThan(STEP_COUNT / 8);
      }
    }
  }

  private static int runWorker(LocalCluster cluster, String name, Random random, Runnable nodeCheck)
      throws Exception {
    int acceptedCount = 0;
    try (NativeOperations nativeOperations = new NativeOperations(cluster, name, random);
        RocketMqOperations rocketMqOperations = new RocketMqOperations(cluster, name, random)) {
      List<Operation> operations = new ArrayList<>(nativeOperations.listOperations());
      operations.addAll(rocketMqOperations.listOperations());
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step % operations.size() == 0) {
          Collections.shuffle(operations, random);
        }
        String topic = "shared-" + random.nextInt(SHARED_TOPIC_COUNT);
        try {
          nativeOperations.ensureTopic(topic);
          runUnwrapped(operations.get(step % operations.size()), topic);
          acceptedCount++;
        } catch (PomeloException
            | MQClientException
            | MQBrokerException
            | RemotingException refusal) {
          System.out.println(name + " was refused at step " + step + ": " + refusal.getMessage());
          // Otherwise a full disk would refuse all the remaining operations.
          nativeOperations.deleteTopicIfPresent(topic);
        }
        nodeCheck.run();
      }
    }
    return acceptedCount;
  }

  /**
   * A client closes its connection when one send times out. If that fails another thread's route
   * query, MQClientInstance wraps the RemotingException.
   */
  private static void runUnwrapped(Operation operation, String topic) throws Exception {
    try {
      operation.runOperation(topic);
    } catch (IllegalStateException e) {
      throw e.getCause() instanceof RemotingException cause ? cause : e;
    }
  }

  /** A legal operation, which the cluster may refuse. */
  @FunctionalInterface
  interface Operation {
    void runOperation(String topic) throws Exception;
  }

  static int selectValue(Random random, int... values) {
    return values[random.nextInt(values.length)];
  }
}
