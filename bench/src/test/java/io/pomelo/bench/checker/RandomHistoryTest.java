package io.pomelo.bench.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Runs the checker against a model broker that interleaves everything the promises allow. */
class RandomHistoryTest {
  private static final int CALLER_COUNT = 6;

  /** A synchronous call, which the model may store at any time before it returns. */
  private static final class Call {
    TrackedMessage message;
    boolean stored;
  }

  private final History history = new History();
  private final List<TrackedMessage> queue = new ArrayList<>();
  private final int[] nextOffsetByGroup = new int[2];
  private long droppedUnknownCount;

  @RepeatedTest(20)
  void acceptsLegalHistoryAndRetainsOnlyUndeliveredUnknownOutcomes(RepetitionInfo repetition) {
    SplittableRandom random = new SplittableRandom(repetition.getCurrentRepetition());
    List<KeyHistory> keys =
        IntStream.range(0, 3)
            .mapToObj(index -> history.checker.createKey(History.TOPIC, "sku-" + index))
            .toList();
    List<Call> calls = IntStream.range(0, CALLER_COUNT).mapToObj(_ -> new Call()).toList();
    for (int step = 0; step < 30_000; step++) {
      int callerIndex = random.nextInt(CALLER_COUNT);
      Call call = calls.get(callerIndex);
      if (call.message == null) {
        history.key = keys.get(random.nextInt(keys.size()));
        call.message = history.startSend(new Sender(callerIndex / 2, false));
      } else if (!call.stored && random.nextInt(10) > 0) {
        queue.add(call.message);
        call.stored = true;
      } else {
        completeCall(call, random.nextInt(10) == 0);
      }
      int groupIndex = random.nextInt(2);
      if (random.nextInt(200) == 0) {
        nextOffsetByGroup[groupIndex] =
            Math.max(0, nextOffsetByGroup[groupIndex] - random.nextInt(40));
      }
      deliverNext(groupIndex);
      assertThat(history.checker.getStateSize() - droppedUnknownCount).isLessThan(500);
    }
    calls.stream().filter(call -> call.message != null).forEach(call -> completeCall(call, false));
    for (int i = 0; i < queue.size(); i++) {
      deliverNext(0);
      deliverNext(1);
    }

    history.assertLegal();
    assertThat(queue).hasSizeGreaterThan(5 * History.RECENT_MESSAGE_COUNT);
    assertThat(history.checker.getRedeliveryCount()).isPositive();
    assertThat(history.checker.getStateSize()).isEqualTo(droppedUnknownCount);
  }

  private void completeCall(Call call, boolean unknown) {
    SendOutcome actual = call.stored ? SendOutcome.ACKNOWLEDGED : SendOutcome.REFUSED;
    history.completeSend(call.message, unknown ? SendOutcome.UNKNOWN : actual);
    droppedUnknownCount += unknown && !call.stored ? 1 : 0;
    call.message = null;
    call.stored = false;
  }

  private void deliverNext(int groupIndex) {
    if (nextOffsetByGroup[groupIndex] < queue.size()) {
      int offset = nextOffsetByGroup[groupIndex]++;
      history.deliverAt(groupIndex, offset, queue.get(offset));
    }
  }
}
