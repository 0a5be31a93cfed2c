package io.pomelo.broker.retention.expiry;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExpireCommandTest {
  @Test
  void runsOfAnyLengthRoundTrip() {
    for (long seed = 0; seed < 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long[] positions = new long[random.nextInt(400)];
      int meanRunLength = random.nextInt(1, 200);
      for (int i = 0; i < positions.length; i++) {
        positions[i] =
            i == 0 || random.nextInt(meanRunLength) == 0
                ? random.nextLong() >>> random.nextInt(1, Long.SIZE)
                : positions[i - 1];
      }
      ByteBuf encoding = Unpooled.buffer();
      new ExpireCommand(seed, positions).encode(encoding);

      ExpireCommand decoded = ExpireCommand.decode(encoding);

      assertThat(decoded.getPositions()).as("seed %d", seed).isEqualTo(positions);
      assertThat(decoded.getPolicyVersion()).isEqualTo(seed);
      assertThat(encoding.readableBytes()).isZero();
    }
  }
}
