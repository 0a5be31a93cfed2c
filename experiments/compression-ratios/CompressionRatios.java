package io.pomelo.bench.checker;

import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import net.jpountz.lz4.LZ4Factory;

/** Prints each codec's ratio and speed on frames of 1, 8 and 64 records with 1 KiB bodies. */
public final class CompressionRatios {
  private static final int RECORD_COUNT = 32_768;

  public static void main(String[] arguments) {
    byte[] output = new byte[1 << 20];
    ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
    Map<String, ToIntFunction<byte[]>> codecs = new LinkedHashMap<>();
    codecs.put("LZ4 native", frame -> LZ4Factory.nativeInstance().fastCompressor().compress(frame, output));
    codecs.put("LZ4 Java", frame -> LZ4Factory.safeInstance().fastCompressor().compress(frame, output));
    codecs.put("zstd 1", frame -> zstd.compress(output, frame));
    for (BodyKind kind : BodyKind.values()) {
      for (int recordsPerFrame : new int[] {1, 8, 64}) {
        List<byte[]> frames = createFrames(kind, recordsPerFrame);
        System.out.printf("%s x %d", kind, recordsPerFrame);
        codecs.forEach(
            (name, codec) -> {
              measureCodec(codec, frames); // Warm-up.
              System.out.printf(" | %s: %s", name, measureCodec(codec, frames));
            });
        System.out.println();
      }
    }
  }

  private static String measureCodec(ToIntFunction<byte[]> codec, List<byte[]> frames) {
    double originalBytes = frames.stream().mapToLong(frame -> frame.length).sum();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long compressedBytes = frames.stream().mapToInt(codec).sum();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    return "%.2f, %.0f MB/s".formatted(originalBytes / compressedBytes, originalBytes * 1e3 / cpuNanos);
  }

  private static List<byte[]> createFrames(BodyKind kind, int recordsPerFrame) {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> frames = new ArrayList<>();
    ByteBuf frame = Unpooled.buffer();
    for (int id = 1; id <= RECORD_COUNT; id++) {
      byte[] body = MessageBody.createBody(1, id, 1024, kind);
      new RecordContent("order-" + random.nextInt(1_000_000), "", Map.of(), body)
          .writeRecord(frame, random.nextInt(30_000), 0, MessageRecord.NOT_DELAYED, id);
      if (id % recordsPerFrame == 0) {
        frames.add(ByteBufUtil.getBytes(frame));
        frame.clear();
      }
    }
    return frames;
  }
}
