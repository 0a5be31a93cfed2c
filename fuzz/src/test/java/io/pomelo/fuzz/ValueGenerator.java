package io.pomelo.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.storage.log.SegmentLayout;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates valid records from a seed. Numbers are not negative, and have every bit length. */
final class ValueGenerator {
  private static final int MAX_ATTEMPTS = 1000;
  private static final List<String> NAME_PARTS = List.of("a", "Z", "7", "-", "order_events.v2");
  private static final List<String> TEXT_PARTS =
      List.of("a", " ", "\n", "\0", "é", "订单", "🍊", "x".repeat(40));

  private final RandomGenerator random;

  ValueGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  Object generateValue(Type type) {
    if (type instanceof ParameterizedType collection) {
      List<Object> elements =
          Stream.generate(() -> generateValue(collection.getActualTypeArguments()[0]))
              .limit(random.nextInt(4))
              .toList();
      if (collection.getRawType() == Map.class) {
        return elements.stream()
            .distinct()
            .collect(
                Collectors.toMap(
                    key -> key, _ -> generateValue(collection.getActualTypeArguments()[1])));
      }
      return collection.getRawType() == Set.class ? Set.copyOf(elements) : elements;
    }
    Class<?> valueClass = (Class<?>) type;
    return switch (valueClass.getSimpleName()) {
      case "boolean", "Boolean" -> random.nextBoolean();
      case "int", "Integer" -> generateInt();
      case "long", "Long" -> random.nextLong() >>> random.nextInt(1, Long.SIZE);
      case "double", "Double" -> random.nextDouble(1e9);
      case "String" -> generateString();
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      case "byte[]" -> generateString().getBytes(UTF_8);
      // A buffer extends to the end of its message, so only an empty one has a defined truncation.
      case "ByteBuf" -> Unpooled.EMPTY_BUFFER;
      case "BitSet" -> BitSet.valueOf(new long[] {random.nextLong(), generateInt()});
      case "QueueProgress" -> generateProgress();
      // An update's trailing sections, not the range's own encoding, hold its shard.
      case "QueueRange" ->
          new QueueRange(generateInt(), generateInt(), random.nextInt(1, 1000), HashRange.ALL)
              .openAt(generateInt(), generateInt(), generateInt());
      case "TopicMetadata" -> generateTopic();
      case "SegmentLayout" -> generateLayout();
      case "CompactedFile" -> generateCompactedFile(valueClass);
      case "BootstrapPlan" -> generatePlan();
      case "Move", "IndexPart", "Local" ->
          generateValue(chooseElement(List.of(valueClass.getPermittedSubclasses())));
      default ->
          valueClass.isEnum()
              ? chooseElement(List.of(valueClass.getEnumConstants()))
              : generateRecord(valueClass);
    };
  }

  private SegmentLayout generateLayout() {
    long size = random.nextLong(1, 1L << 30);
    long entriesOffset = random.nextLong(size);
    return new SegmentLayout(
        size * random.nextInt(1 << 30),
        size,
        entriesOffset,
        random.nextLong(entriesOffset, size + 1),
        random.nextLong(Long.MAX_VALUE),
        random.nextLong(1L << Integer.SIZE));
  }

  /** The layout of a linked file determines its other fields. Any other file has a page. */
  private Object generateCompactedFile(Class<?> type) {
    SegmentLayout layout = random.nextBoolean() ? generateLayout() : null;
    long[] values = random.longs(5, 1, Long.MAX_VALUE).toArray();
    if (layout != null) {
      values = new long[] {values[0], layout.basePosition(), layout.size(), 0, layout.size()};
    }
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              long.class, long.class, long.class, long.class, long.class, SegmentLayout.class);
      constructor.setAccessible(true);
      return constructor.newInstance(values[0], values[1], values[2], values[3], values[4], layout);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot construct " + type, e);
    }
  }

  String generateString() {
    List<String> parts = random.nextBoolean() ? NAME_PARTS : TEXT_PARTS;
    return Stream.generate(() -> chooseElement(parts))
        .limit(random.nextInt(7))
        .collect(Collectors.joining());
  }

  int generateInt() {
    return random.nextInt() >>> random.nextInt(1, Integer.SIZE);
  }

  /** Draws components until the record's constructor accepts them. */
  private Object generateRecord(Class<?> recordClass) {
    RecordComponent[] components = recordClass.getRecordComponents();
    for (int attempt = 1; ; attempt++) {
      try {
        Constructor<?> constructor =
            recordClass.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(
            Arrays.stream(components).map(this::generateComponent).toArray());
      } catch (ReflectiveOperationException e) {
        if (!(e instanceof InvocationTargetException) || attempt == MAX_ATTEMPTS) {
          throw new IllegalStateException(recordClass + " needs a case in generateValue", e);
        }
      }
    }
  }

  private Object generateComponent(RecordComponent component) {
    if (component.getName().matches(".*[fF]ormatVersion")) {
      return random.nextInt(1, 256);
    }
    boolean isNull =
        component.getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean();
    return isNull ? null : generateValue(component.getGenericType());
  }

  private QueueProgress generateProgress() {
    long watermark = generateInt();
    List<OffsetRange> ranges = new ArrayList<>();
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      long startOffset =
          (ranges.isEmpty() ? watermark : ranges.getLast().endOffset()) + 1 + generateInt();
      ranges.add(new OffsetRange(startOffset, startOffset + 1 + generateInt()));
    }
    return new QueueProgress(watermark, ranges);
  }

  private TopicMetadata generateTopic() {
    int groupCount = random.nextInt(1, 4);
    return new TopicMetadata(
        generateInt(),
        generateString(),
        (TopicConfig) generateValue(TopicConfig.class),
        generateInt(),
        generateInt(),
        IntStream.range(0, groupCount)
            .mapToObj(
                groupId ->
                    new QueueRange(
                        groupId,
                        generateInt(),
                        random.nextInt(1, 1000),
                        HashRange.ALL.getPart(groupId, groupCount)))
            .toList());
  }

  private BootstrapPlan generatePlan() {
    List<Integer> nodeIds = IntStream.range(0, random.nextInt(1, 7)).boxed().toList();
    return new BootstrapPlan(
        (UUID) generateValue(UUID.class),
        nodeIds.stream()
            .map(
                nodeId ->
                    new NodeDescriptor(
                        nodeId,
                        nodeId / 3,
                        (UUID) generateValue(UUID.class),
                        generateString(),
                        generateString()))
            .toList(),
        List.of(chooseElement(nodeIds)));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
