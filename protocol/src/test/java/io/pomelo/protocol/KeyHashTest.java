package io.pomelo.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHashTest {
  /** Stored records and key placement depend on these values. */
  @ParameterizedTest
  @CsvSource({"'',0", "a,82a2a958a9bece5b", "order-1,491b422e3af0d9a5", "订单-1,54869d2d3f10c15f"})
  void hashIsStable(String key, String expectedHex) {
    byte[] bytes = key.getBytes(UTF_8);

    assertThat(Long.toHexString(KeyHash.hashKey(bytes))).isEqualTo(expectedHex);
    assertThat(KeyHash.hashKey(Unpooled.wrappedBuffer(bytes), 0, bytes.length))
        .isEqualTo(KeyHash.hashKey(bytes));
  }

  @Test
  void sequentialKeysSpreadEvenlyOverHashRanges() {
    int[] counts = new int[100];
    for (int i = 0; i < 1_000_000; i++) {
      long routingHash = KeyHash.getRoutingHash(KeyHash.hashKey(("order-" + i).getBytes(UTF_8)));
      counts[(int) (routingHash * counts.length / KeyHash.ROUTING_HASH_COUNT)]++;
    }

    assertThat(Arrays.stream(counts))
        .allSatisfy(count -> assertThat(count).isBetween(9500, 10_500));
  }
}
