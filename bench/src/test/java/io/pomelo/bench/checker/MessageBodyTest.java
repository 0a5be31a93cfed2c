package io.pomelo.bench.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageBodyTest {
  @ParameterizedTest
  @ValueSource(ints = {16, 17, 1024, 4 << 20})
  void createsIntactJsonBodiesOfAnySize(int size) {
    for (long id = 0; id < 20; id++) {
      byte[] body = MessageBody.createBody(7, id, size, BodyKind.JSON);
      assertThat(body.length).isEqualTo(size);
      assertThat(MessageBody.isIntact(body)).isTrue();
      assertThat(MessageBody.getMessageId(body)).isEqualTo(id);
    }
  }

  @Test
  void fillsJsonBodiesWithDistinctOrders() {
    assertThat(
            LongStream.range(0, 100)
                .mapToObj(id -> ByteBuffer.wrap(MessageBody.createBody(7, id, 512, BodyKind.JSON)))
                .map(body -> UTF_8.decode(body.position(MessageBody.MIN_SIZE)).toString()))
        .doesNotHaveDuplicates()
        .allMatch(
            order -> order.matches("\\{\"event\":\\p{Print}+\"items\":\\[\\{\"sku\":\\p{Print}+"));
  }
}
