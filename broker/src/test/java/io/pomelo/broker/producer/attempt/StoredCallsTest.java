package io.pomelo.broker.producer.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StoredCallsTest {
  /** A shard that returns to a group imports calls that the group still has. */
  @Test
  void callThatWasAddedTwiceIsExportedOnce() {
    StoredCalls calls = new StoredCalls();
    calls.addCall(new UUID(1, 1), createEntry(10));
    calls.addCall(new UUID(2, 2), createEntry(20));
    calls.addCall(new UUID(1, 1), createEntry(30));

    List<Long> positions = new ArrayList<>();
    calls.visitCalls((_, entry) -> positions.add(entry.position()));

    assertThat(positions).containsExactly(20L, 30L);
  }

  private static StoredCalls.Entry createEntry(long position) {
    return new StoredCalls.Entry(position, 0, 0, 0, 0);
  }
}
