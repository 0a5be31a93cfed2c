package io.pomelo.protocol.compression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.PomeloException;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  private static final Lz4Codec CODEC = Lz4Codec.getJavaCodec();

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);

  @ParameterizedTest
  @ValueSource(ints = {512, 65_535, 65_536, 65_537, 4 << 20})
  void eachImplementationReadsTheOutputOfTheOther(int size) {
    ByteBuf content = createJson(size);
    for (List<Lz4Codec> codecs :
        List.of(
            List.of(CODEC, Lz4Codec.getFastestCodec()),
            List.of(Lz4Codec.getFastestCodec(), CODEC))) {
      ByteBuf compressed = Unpooled.buffer();

      assertThat(codecs.get(0).tryCompress(content, compressed)).isTrue();

      assertThat(compressed.readableBytes()).isLessThan(size / 2);
      assertThat(codecs.get(1).decompress(allocator, Unpooled.EMPTY_BUFFER, compressed, size))
          .isEqualTo(content);
    }
  }

  @Test
  void limitsTheSizeAndTheRatioBeforeItAllocates() {
    ByteBuf zeros = Unpooled.wrappedBuffer(new byte[1_000_007]);
    ByteBuf compressed = Unpooled.buffer();
    CODEC.tryCompress(zeros, compressed);
    ByteBuf unpadded = compressed.slice(0, compressed.readableBytes() / 2);

    assertThatThrownBy(() -> decompressContent(compressed, 1_000_000))
        .hasMessageContaining("size 1000007 is outside the range 1 to 1000000");
    assertThatThrownBy(() -> decompressContent(unpadded, 2_000_000))
        .hasMessageContaining("size 1000007 is outside the range 1 to 500008");
    assertThat(decompressContent(compressed, 2_000_000)).isEqualTo(zeros);
  }

  @Test
  void refusesEveryTruncationWithoutALeak() {
    ByteBuf compressed = Unpooled.buffer();
    CODEC.tryCompress(createJson(1000), compressed);

    for (int length = 0; length < compressed.readableBytes(); length++) {
      ByteBuf prefix = compressed.slice(0, length);
      assertThatThrownBy(() -> decompressContent(prefix, 1000)).isInstanceOf(PomeloException.class);
    }
    assertThat(allocator.metric().usedHeapMemory()).isZero();
  }

  @Test
  void skipsFramesAfterIncompressibleOnesAndThenResumes() {
    AdaptiveCompressor compressor = new AdaptiveCompressor(CODEC);
    byte[] randomBytes = new byte[100_000];
    new Random(1).nextBytes(randomBytes);
    for (int index = 0; index < 1000; index++) {
      assertThat(compressor.tryCompress(allocator, Unpooled.wrappedBuffer(randomBytes), 0))
          .isNull();
    }
    assertThat(allocator.metric().usedHeapMemory()).isZero();

    long skippedCount =
        IntStream.range(0, 200)
            .filter(index -> compressor.tryCompress(allocator, createJson(1000), 0) == null)
            .count();

    assertThat(skippedCount).isBetween(1L, 64L);
  }

  private ByteBuf decompressContent(ByteBuf compressed, int maxBytes) {
    return CODEC.decompress(allocator, Unpooled.EMPTY_BUFFER, compressed, maxBytes);
  }

  private static ByteBuf createJson(int size) {
    Random random = new Random(size);
    ByteBuf content = Unpooled.buffer();
    while (content.readableBytes() < size) {
      content.writeCharSequence(
          "{\"order_id\":" + random.nextInt(1_000_000) + ",\"status\":\"paid\"}", UTF_8);
    }
    return content.writerIndex(size);
  }
}
