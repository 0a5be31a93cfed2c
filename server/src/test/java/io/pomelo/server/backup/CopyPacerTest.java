package io.pomelo.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CopyPacerTest {
  @Test
  @Timeout(30)
  void growthOfTheLogIsReadWithoutWaiting() {
    LongAdder copiedBytes = new LongAdder();
    CopyPacer pacer = new CopyPacer(1024, copiedBytes);

    pacer.addGrowth(2 << 20);
    pacer.paceRead(1 << 20);
    pacer.paceRead(1 << 20);

    assertThat(copiedBytes.sum()).isEqualTo(2 << 20);
  }
}
