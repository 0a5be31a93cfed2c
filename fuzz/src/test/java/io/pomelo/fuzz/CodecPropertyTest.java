package io.pomelo.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.server.region.RegionStore;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class CodecPropertyTest {
  private static final int SEED_COUNT = 100;

  /** These end with fields that an earlier release omits. */
  private static final Set<String> EXTENDED_TYPES =
      Set.of(
          "AlterTopicRequest",
          "AppendResponse",
          "AssignmentUpdate",
          "ChangeProgressRequest",
          "CheckpointPage",
          "ClockReading",
          "CommitOffsetsRequest",
          "CommitOffsetsResponse",
          "CountTimersRequest",
          "CreateTopicRequest",
          "DescribeHandoverRequest",
          "DescribeHandoverResponse",
          "DescribeQueuesRequest",
          "DescribeQueuesResponse",
          "ExcludedGroupDescription",
          "FetchRequest",
          "FindMessagesRequest",
          "GetMetadataRequest",
          "GetOffsetsResponse",
          "GrantCheckCreditsRequest",
          "GroupReport",
          "GrowthStatus",
          "HeartbeatRequest",
          "HistoryUpdate",
          "ListNeededHistoryRequest",
          "LocateMessageRequest",
          "LockQueuesRequest",
          "LockQueuesResponse",
          "LogDescription",
          "ManifestRequest",
          "MessageLocation",
          "NodeHealth",
          "NodeReport",
          "NodeStatus",
          "NodeStatusRequest",
          "PacedProduceResponse",
          "PeerHello",
          "ProgressReplacement",
          "ReserveQueuesRequest",
          "RegionReport",
          "SignedCommit",
          "SubscriptionChanges",
          "SynchronizeGroupRequest",
          "TimedJoinRequest",
          "TopicSubscribers",
          "TransactionList",
          "WatchMetadataRequest");

  /** The enclosing messages end with these fields, and are tested with them. */
  private static final Map<String, List<String>> OMITTED_FIELDS =
      Map.of(
          "TopicConfig",
          List.of("minRetentionMs"),
          "TopicMetadata",
          List.of("config.minRetentionMs"));

  @ParameterizedTest
  @FieldSource("io.pomelo.fuzz.Codec#ALL")
  void decodingRestoresTheValueAndStopsAtItsEnd(Codec codec) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Encodable value = (Encodable) new ValueGenerator(seed).generateValue(codec.type());
      ByteBuf buffer = Unpooled.buffer().writeZero(3).skipBytes(3);
      value.encode(buffer);

      assertThat(codec.tryDecode(buffer).orElseThrow())
          .as("seed %d", seed)
          .usingRecursiveComparison()
          .withEqualsForType(ByteBufUtil::equals, ByteBuf.class)
          .ignoringFields(
              OMITTED_FIELDS.getOrDefault(codec.toString(), List.of()).toArray(String[]::new))
          .isEqualTo(value);
      assertThat(buffer.readableBytes()).as("seed %d", seed).isZero();
    }
  }

  @ParameterizedTest
  @FieldSource("io.pomelo.fuzz.Codec#ALL")
  void truncatedEncodingIsRefused(Codec codec) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      byte[] bytes =
          Codec.encodeValue((Encodable) new ValueGenerator(seed).generateValue(codec.type()));
      int length = new SplittableRandom(seed).nextInt(bytes.length);

      Optional<Encodable> value = codec.tryDecode(Unpooled.wrappedBuffer(bytes, 0, length));

      if (value.isPresent() && isExtended(codec)) {
        // The bytes are a whole message of an earlier release, so none may be lost or misread.
        assertThat(Codec.encodeValue(value.get()))
            .as("seed %d", seed)
            .startsWith(Arrays.copyOf(bytes, length));
      } else {
        assertThat(value).as("seed %d: %s", seed, codec).isEmpty();
      }
    }
  }

  /** The state of {@link RegionStore} is private, and shares its simple name with another type. */
  private static boolean isExtended(Codec codec) {
    return EXTENDED_TYPES.contains(codec.toString())
        || RegionStore.class.equals(codec.type().getEnclosingClass());
  }

  @Test
  void recordKeepsItsFieldsAndDetectsAnyFlippedBit() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      ValueGenerator generator = new ValueGenerator(seed);
      String key = generator.generateString();
      String tag = generator.generateString();
      Map<String, String> properties =
          Map.of("name", generator.generateString(), generator.generateString(), "value");
      byte[] body = generator.generateString().getBytes(UTF_8);
      ByteBuf buffer = Unpooled.buffer().writeZero(1);
      new RecordContent(key, tag, properties, body)
          .writeRecord(
              buffer, generator.generateInt(), 0, generator.generateInt(), generator.generateInt());

      int size = MessageRecord.validate(buffer, 1);
      assertThat(MessageRecord.getKey(buffer, 1)).isEqualTo(key);
      assertThat(MessageRecord.getTag(buffer, 1)).isEqualTo(tag);
      assertThat(MessageRecord.getProperties(buffer, 1)).isEqualTo(properties);
      assertThat(MessageRecord.getBody(buffer, 1)).isEqualTo(body);
      assertThat(IntStream.range(Byte.SIZE, Byte.SIZE * (1 + size)))
          .as("seed %d", seed)
          .noneMatch(bit -> MessageRecord.isIntact(flipBit(buffer, bit), 1, size));
    }
  }

  private static ByteBuf flipBit(ByteBuf original, int bit) {
    int index = bit / Byte.SIZE;
    return original.copy().setByte(index, original.getByte(index) ^ (1 << (bit % Byte.SIZE)));
  }
}
