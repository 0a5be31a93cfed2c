package io.pomelo.bench.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Writes JSON orders at the cost of two array copies: a header and a run of line items, each from a
 * pregenerated corpus. The corpora (9 and 14 MB) are far larger than a batch, so that a compressor
 * finds the repetition of real orders and rarely a repeated sample.
 */
final class OrderDocuments {
  private static final int HEADER_COUNT = 1 << 15;
  private static final int ITEM_COUNT = 1 << 17;
  private static final long FIRST_ORDER_MS = 1_800_000_000_000L;
  private static final List<String> EVENTS =
      List.of("OrderCreated", "OrderPaid", "StockReserved", "OrderPacked", "OrderShipped");
  private static final List<String> PAYMENT_METHODS = List.of("card", "wallet", "transfer");
  private static final List<String> CITIES =
      List.of(
          "Hangzhou", "Singapore", "Jakarta", "Shenzhen", "Osaka", "Manila", "Chengdu", "Hanoi");
  private static final List<String> ADJECTIVES =
      List.of(
          "Organic", "Wireless", "Compact", "Stainless", "Cotton", "Foldable", "Ceramic", "Smart");
  private static final List<String> PRODUCTS =
      List.of(
          "kettle",
          "headphones",
          "backpack",
          "desk lamp",
          "towel set",
          "charger",
          "tea pot",
          "scale");

  private static final Corpus HEADERS = new Corpus(HEADER_COUNT, OrderDocuments::formatHeader);
  private static final Corpus ITEMS = new Corpus(ITEM_COUNT, OrderDocuments::formatItem);

  private OrderDocuments() {}

  /** Fills {@code body} from index {@code offset} to its end. */
  static void writeOrder(byte[] body, int offset, RandomGenerator random) {
    int header = random.nextInt(HEADER_COUNT);
    int position = HEADERS.copyElements(header, header + 1, body, offset);
    for (int item = random.nextInt(ITEM_COUNT); position < body.length; item = 0) {
      position = ITEMS.copyElements(item, ITEM_COUNT, body, position);
    }
  }

  private static String formatHeader(RandomGenerator random) {
    return "{\"event\":\""
        + drawElement(EVENTS, random)
        + "\",\"order_id\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"created_at_ms\":"
        + (FIRST_ORDER_MS + random.nextInt(60_000))
        + ",\"customer_id\":"
        + random.nextInt(100_000_000)
        + ",\"payment\":{\"method\":\""
        + drawElement(PAYMENT_METHODS, random)
        + "\",\"currency\":\"USD\",\"total_cents\":"
        + random.nextInt(100, 100_000)
        + "},\"shipping\":{\"city\":\""
        + drawElement(CITIES, random)
        + "\",\"postal_code\":\""
        + random.nextInt(100_000, 1_000_000)
        + "\",\"phone\":\"+"
        + random.nextLong(10_000_000_000L, 100_000_000_000L)
        + "\"},\"items\":[";
  }

  private static String formatItem(RandomGenerator random) {
    return "{\"sku\":\"SKU-"
        + random.nextInt(1_000_000, 10_000_000)
        + "\",\"title\":\""
        + drawElement(ADJECTIVES, random)
        + " "
        + drawElement(PRODUCTS, random)
        + "\",\"quantity\":"
        + random.nextInt(1, 5)
        + ",\"unit_price_cents\":"
        + random.nextInt(99, 20_000)
        + ",\"warehouse_id\":"
        + random.nextInt(200)
        + "},";
  }

  private static String drawElement(List<String> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Concatenated ASCII elements. */
  private static final class Corpus {
    private final byte[] bytes;
    private final int[] offsets;

    Corpus(int elementCount, Function<RandomGenerator, String> formatter) {
      RandomGenerator random = new SplittableRandom(elementCount);
      StringBuilder text = new StringBuilder();
      offsets = new int[elementCount + 1];
      for (int index = 1; index <= elementCount; index++) {
        offsets[index] = text.append(formatter.apply(random)).length();
      }
      bytes = text.toString().getBytes(UTF_8);
    }

    /** Copies as much of the range as fits, and returns the index after it in {@code target}. */
    int copyElements(int fromElement, int toElement, byte[] target, int position) {
      int length = Math.min(offsets[toElement] - offsets[fromElement], target.length - position);
      System.arraycopy(bytes, offsets[fromElement], target, position, length);
      return position + length;
    }
  }
}
