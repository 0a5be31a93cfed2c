package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnfinishedMessagesTest {
  private static final int GROUP_COUNT = 70;
  private static final int MESSAGES_PER_KEY = 200;

  /** The ring has one slot, so concurrent sends keep evicting messages that are being delivered. */
  private final PromiseChecker checker =
      new PromiseChecker(
          1,
          IntStream.range(0, GROUP_COUNT).mapToObj(String::valueOf).toList(),
          InstantSource.system(),
          64);

  @Test
  void reportsTheOneMessageThatEachOfManyGroupsLacks() throws InterruptedException {
    List<Thread> threads =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(index -> Thread.ofPlatform().start(() -> deliverKey(index)))
            .toList();
    for (Thread thread : threads) {
      thread.join();
    }
    checker.reportMissingMessages();
    assertThat(checker.getViolations().getCounts())
        .isEqualTo(Map.of(ViolationType.LOST, (long) GROUP_COUNT));
    assertThat(checker.getUnfinishedCount()).isEqualTo(GROUP_COUNT);
    assertThat(checker.getRedeliveryCount()).isZero();
  }

  /** The group with the key's index does not receive the key's last message. */
  private void deliverKey(int keyIndex) {
    KeyHistory key = checker.createKey("orders", "key-" + keyIndex);
    for (int offset = 0; offset < MESSAGES_PER_KEY; offset++) {
      TrackedMessage message =
          checker.registerSend(key, History.PRODUCER, TrackedMessage.NOT_DELAYED, null, _ -> {});
      checker.recordSendOutcome(message, SendOutcome.ACKNOWLEDGED);
      Delivery delivery =
          new Delivery("orders", key.getKey(), keyIndex, offset, checker.createBody(message, 16));
      for (int groupIndex = 0; groupIndex < GROUP_COUNT; groupIndex++) {
        if (groupIndex != keyIndex || offset < MESSAGES_PER_KEY - 1) {
          checker.recordDelivery(groupIndex, delivery);
        }
      }
    }
  }
}
