import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * The clients of benchmarks/object-storage. Usage: SERVER MESSAGE_COUNT STEP, where STEP is "fill",
 * "first" or a count of topics to replay. Each step draws the same topics and keys.
 */
final class ArchiveReplay {
  private static final int TOPIC_COUNT = 300;
  private static final int QUEUE_COUNT = 100;
  private static final int BODY_BYTES = 1024;
  private static final int TOPIC_PASS_COUNT = 3;
  private static final int MAX_PENDING_SENDS = 4096;

  private ArchiveReplay() {}

  public static void main(String[] arguments) throws InterruptedException {
    int[] topics = drawTopics(Integer.parseInt(arguments[1]));
    try (PomeloClient client = PomeloClient.builder().servers(arguments[0]).build()) {
      switch (arguments[2]) {
        case "fill" -> fillTopics(client, topics);
        case "first" -> readFirstMessages(client);
        case "1" -> {
          // The first pass mostly measures the compilers of the client and of the node.
          for (int pass = 0; pass < TOPIC_PASS_COUNT; pass++) {
            replayTopics(client, topics, 1);
          }
        }
        default -> replayTopics(client, topics, Integer.parseInt(arguments[2]));
      }
    }
  }

  /** Topic N gets about 1 / (N + 1) of the first one's messages. */
  private static int[] drawTopics(int messageCount) {
    return new SplittableRandom(1)
        .doubles(messageCount)
        .mapToInt(share -> (int) Math.pow(TOPIC_COUNT + 1, share) - 1)
        .toArray();
  }

  private static void fillTopics(PomeloClient client, int[] topics) throws InterruptedException {
    listTopics(TOPIC_COUNT).forEach(name -> client.newAdminClient().createTopic(name, QUEUE_COUNT));
    Semaphore permits = new Semaphore(MAX_PENDING_SENDS);
    AtomicLong failureCount = new AtomicLong();
    SplittableRandom random = new SplittableRandom(2);
    long startNanos = System.nanoTime();
    try (Producer producer = client.newProducer()) {
      for (int number = 0; number < topics.length; number++) {
        byte[] body = new byte[BODY_BYTES];
        random.nextBytes(body);
        permits.acquire();
        var _ =
            producer
                .sendAsync(
                    Message.builder("events-" + topics[number])
                        .key("key-" + random.nextInt(1_000_000))
                        .body(ByteBuffer.wrap(body).putInt(number).array())
                        .build())
                .whenComplete(
                    (_, failure) -> {
                      failureCount.addAndGet(failure == null ? 0 : 1);
                      permits.release();
                    });
      }
      permits.acquire(MAX_PENDING_SENDS);
    }
    if (failureCount.get() > 0) {
      throw new IllegalStateException(failureCount + " sends have failed");
    }
    printRate(topics.length, startNanos);
  }

  /** Prints the time from a reader's start to the first message of a topic's last queue. */
  private static void readFirstMessages(PomeloClient client) throws InterruptedException {
    for (int topic : List.of(0, 1, 10, 100, 299)) {
      String name = "events-" + topic;
      CountDownLatch received = new CountDownLatch(1);
      MessageHandler handler =
          message -> {
            if (message.getQueueIndex() == QUEUE_COUNT - 1) {
              received.countDown();
            }
          };
      long startNanos = System.nanoTime();
      try (Consumer _ = client.newReader().topics(name).start(handler)) {
        awaitMessages(received);
        Duration latency = Duration.ofNanos(System.nanoTime() - startNanos);
        System.out.printf("%s %d ms; ", name, latency.toMillis());
      }
    }
  }

  /** Checks that each message of the busiest {@code topicCount} topics arrives in its topic. */
  private static void replayTopics(PomeloClient client, int[] topics, int topicCount)
      throws InterruptedException {
    int expectedCount = (int) IntStream.of(topics).filter(topic -> topic < topicCount).count();
    CountDownLatch remaining = new CountDownLatch(expectedCount);
    boolean[] areReceived = new boolean[topics.length];
    List<String> names = listTopics(TOPIC_COUNT);
    long startNanos = System.nanoTime();
    try (Consumer _ =
        client
            .newReader()
            .topics(listTopics(topicCount))
            .start(
                message -> {
                  int number = message.getBodyBuffer().getInt();
                  if (message.getTopic().equals(names.get(topics[number])) && !areReceived[number]) {
                    areReceived[number] = true;
                    remaining.countDown();
                  }
                })) {
      awaitMessages(remaining);
      printRate(expectedCount, startNanos);
    }
  }

  private static void awaitMessages(CountDownLatch remaining) throws InterruptedException {
    if (!remaining.await(5, TimeUnit.MINUTES)) {
      throw new IllegalStateException(remaining.getCount() + " messages have not arrived");
    }
  }

  private static List<String> listTopics(int count) {
    return IntStream.range(0, count).mapToObj(topic -> "events-" + topic).toList();
  }

  private static void printRate(long messageCount, long startNanos) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double mebibytes = (double) messageCount * BODY_BYTES / (1 << 20);
    System.out.printf("%.0f MiB in %.1f s, %.0f MiB/s; ", mebibytes, seconds, mebibytes / seconds);
  }
}
