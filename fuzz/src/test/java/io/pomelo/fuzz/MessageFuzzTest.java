package io.pomelo.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.compression.Lz4Codec;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.PeerMessage;
import io.pomelo.raft.message.SnapshotMessage;
import io.pomelo.storage.checkpoint.CheckpointFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class MessageFuzzTest {
  private static final Path STATE_DIRECTORY = Path.of("/data/state-1");

  static Stream<byte[]> listMessages() {
    return Codec.ALL.stream()
        .map(
            codec ->
                Codec.encodeValue((Encodable) new ValueGenerator(1).generateValue(codec.type())));
  }

  /**
   * Input: bytes, for every codec. They are refused, or their encoding decodes to the same value.
   * The leader logs a request as it encodes it, so apply must be able to decode that encoding.
   */
  @MethodSource("listMessages")
  @FuzzTest
  void decodeMessage(byte[] input) {
    for (Codec codec : Codec.ALL) {
      codec
          .tryDecode(Unpooled.wrappedBuffer(input))
          .map(Codec::encodeValue)
          .ifPresent(
              encoding ->
                  assertThat(
                          codec
                              .tryDecode(Unpooled.wrappedBuffer(encoding))
                              .map(Codec::encodeValue)
                              .orElse(null))
                      .as(codec.toString())
                      .isEqualTo(encoding));
    }
  }

  static Stream<byte[]> listPeerMessages() {
    ValueGenerator generator = new ValueGenerator(1);
    return Codec.ALL.stream()
        .map(Codec::type)
        .filter(PeerMessage.class::isAssignableFrom)
        .map(type -> (PeerMessage) generator.generateValue(type))
        .map(
            message ->
                Codec.encodeValue(
                    target -> {
                      new MessageHeader(
                              message.getType(),
                              new UUID(1, 1),
                              1,
                              new UUID(2, 2),
                              MessageHeader.NOT_RESTORED,
                              1)
                          .encode(target);
                      message.encode(target);
                    }));
  }

  /**
   * Input: a peer message. It is refused or decodes; a snapshot names no file outside its
   * directory.
   */
  @MethodSource("listPeerMessages")
  @FuzzTest
  void decodePeerMessage(byte[] input) {
    ByteBuf source = Unpooled.wrappedBuffer(input);
    MessageHeader header;
    PeerMessage message;
    try {
      header = MessageHeader.decode(source);
      message = header.type().decodeBody(source);
    } catch (RuntimeException e) {
      if (Codec.isRefusal(e)) {
        return;
      }
      throw e;
    }
    assertThat(message.getType()).isEqualTo(header.type());
    if (message instanceof SnapshotMessage.Manifest manifest) {
      for (CheckpointFile file : manifest.files()) {
        assertThat(STATE_DIRECTORY.resolve(file.relativePath()).normalize())
            .startsWithRaw(STATE_DIRECTORY)
            .isNotEqualTo(STATE_DIRECTORY);
        assertThat(file.length()).isNotNegative();
      }
    }
  }

  static Stream<byte[]> listCompressedBodies() {
    ByteBuf content = Unpooled.copiedBuffer("order-1 paid, order-2 created, ".repeat(6), UTF_8);
    return Stream.of(
        Codec.encodeValue(target -> Lz4Codec.getJavaCodec().tryCompress(content, target)));
  }

  /**
   * Input: a compressed frame body. It is refused without a leak, or expands to its stated size.
   */
  @MethodSource("listCompressedBodies")
  @FuzzTest
  void decompressBody(byte[] input) {
    UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
    ByteBuf source = Unpooled.wrappedBuffer(input);
    for (Lz4Codec codec : List.of(Lz4Codec.getJavaCodec(), Lz4Codec.getFastestCodec())) {
      try {
        ByteBuf content = codec.decompress(allocator, Unpooled.EMPTY_BUFFER, source, 1 << 20);
        assertThat(content.readableBytes()).isEqualTo(source.getInt(0));
        content.release();
      } catch (PomeloException e) {
        assertThat(allocator.metric().usedHeapMemory()).isZero();
      }
    }
  }

  static Stream<byte[]> listRecords() {
    RecordContent content =
        new RecordContent("order-1", "paid", Map.of("region", "east"), "body".getBytes(UTF_8));
    return IntStream.of(
            0, MessageRecord.FLAG_TRANSACTIONAL | MessageRecord.FLAG_TRANSACTION_CONTINUES)
        .mapToObj(
            flags ->
                Codec.encodeValue(
                    target -> {
                      new ProduceBatch(1, 0, 1, 0, 0, 2).encode(target);
                      content.writeRecord(target, 0, flags, MessageRecord.NOT_DELAYED, 1);
                      content.writeRecord(target, 1, MessageRecord.FLAG_TRANSACTIONAL, 1000, 1);
                    }));
  }

  /**
   * Input: a {@code PRODUCE} body. Every accessor works on a record that passes validation.
   * Consumers read a record that the broker has accepted without checking it again.
   */
  @MethodSource("listRecords")
  @FuzzTest
  void readRecords(byte[] input) {
    ByteBuf batch = Unpooled.copiedBuffer(input);
    if (!ProduceBodies.repairAndValidate(batch)) {
      return;
    }
    int recordCount = ProduceBatch.decode(batch).recordCount();
    ByteBuf delivery = Unpooled.buffer();
    for (int offset = 0; offset < recordCount; offset++) {
      DeliveryEntries.writeRecordPrefix(delivery, offset, batch.readerIndex());
      delivery.writeBytes(batch, MessageRecord.getSize(batch, batch.readerIndex()));
    }
    assertThat(batch.isReadable()).isFalse();
    DeliveryEntries entries = new DeliveryEntries(delivery);
    while (entries.readNext()) {
      ByteBuf record =
          delivery.copy(
              entries.getRecordIndex(), MessageRecord.getSize(delivery, entries.getRecordIndex()));
      int fieldLength =
          MessageRecord.getKey(record, 0).length()
              + MessageRecord.getTag(record, 0).length()
              + MessageRecord.getProperties(record, 0).size()
              + MessageRecord.getBody(record, 0).length;
      assertThat(fieldLength)
          .isLessThanOrEqualTo(record.readableBytes() - MessageRecord.HEADER_SIZE);
    }
    assertThat(entries.getEndOffset()).isEqualTo(recordCount);
  }
}
