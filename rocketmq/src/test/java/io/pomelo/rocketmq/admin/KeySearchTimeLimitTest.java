package io.pomelo.rocketmq.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.runtime.ManualRuntime;
import io.pomelo.client.runtime.ServerAddress;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.DeliveryEntries;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.KeyCandidates;
import io.pomelo.protocol.consumer.NarrowKeySearchRequest;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.frame.ClientConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.frame.RequestHandler;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.MessageState;
import io.pomelo.protocol.inspection.Page;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.MetadataUpdateCache;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordContent;
import io.pomelo.protocol.security.Principal;
import io.pomelo.rocketmq.admin.OffsetTables.Row;
import io.pomelo.rocketmq.remoting.ConnectionBudgets;
import io.pomelo.rocketmq.remoting.HeaderFormat;
import io.pomelo.rocketmq.remoting.RemotingConnection;
import io.pomelo.rocketmq.remoting.RemotingHeader;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Searches a queue whose scan takes 100 s of virtual time, and which by default has no index. */
class KeySearchTimeLimitTest {
  private static final String KEY = "order-1";
  private static final long FETCH_DURATION_MS = 100;
  private static final long MESSAGES_PER_SECOND = 5120;
  private static final long END_OFFSET = 100 * MESSAGES_PER_SECOND;
  private static final long INDEX_PAGE_OFFSETS = 100_000;
  private static final long CLIENT_TIMEOUT_MS = 18_000;

  private long endOffset = END_OFFSET;
  private int requestedCount = 64;
  private long indexedEndOffset;
  private boolean hasOnlyOrderKeys;
  private boolean hasShards = true;
  private long findDurationMs;
  private final ManualRuntime runtime = new ManualRuntime(1);
  private final NavigableMap<Long, RecordContent> recordsByOffset = new TreeMap<>();
  private ClusterMetadata metadata =
      ClusterMetadata.createInitial(
              new UUID(1, 1), List.of(new NodeMetadata(0, 0, "node:7400", "node:7401")), List.of(0))
          .createTopic(
              0, "orders", TopicConfig.DEFAULT, List.of(new QueueRange(0, 0, 1, HashRange.ALL)));

  @Test
  void searchReadsEveryPageOfTheOrderKeyIndex() {
    addOrderKeys(3);

    assertThat(listMatches(searchKey())).hasSize(3);
  }

  @Test
  void scanContinuesAfterItsFirstMatch() {
    addLookupKey(END_OFFSET - 1);
    addLookupKey(END_OFFSET - 12 * MESSAGES_PER_SECOND);

    assertThat(listMatches(searchKey())).hasSize(2);
  }

  @Test
  void incompleteScanDoesNotReportThatNoMessageHasTheKey() {
    addLookupKey(0);

    RemotingResponse response = searchKey();

    assertThat(response.code()).isEqualTo(ResponseCode.SYSTEM_ERROR);
    assertThat(response.remark()).contains("incomplete", "narrow the time range");
  }

  /** The Java client shows any result without a message as "no message". */
  @Test
  @ExpectedFailure(bug = "remoting-key-search-omits-messages", message = "messages with the key")
  void searchFindsADistantMessageThatIsNotIndexedYet() {
    addLookupKey(0);

    assertThat(listMatches(searchKey())).as("messages with the key").hasSize(1);
  }

  @Test
  void searchFindsAMessageBeyondTheTimeLimit() {
    indexedEndOffset = END_OFFSET;
    addLookupKey(0);

    assertThat(searchKey().bodyParts()).as("messages with the key").hasSize(1);
  }

  @Test
  void searchReadsEveryPageOfTheKeyIndexAndScansTheRest() {
    indexedEndOffset = END_OFFSET - 2 * MESSAGES_PER_SECOND;
    LongStream.of(0, INDEX_PAGE_OFFSETS, indexedEndOffset - 1, indexedEndOffset, END_OFFSET - 1)
        .forEach(this::addLookupKey);

    RemotingResponse response = searchKey();

    assertThat(response.remark()).isEmpty();
    assertThat(response.bodyParts()).hasSize(5);
  }

  @Test
  void indexedQueueWithoutTheKeyReportsThatNoMessageHasIt() {
    indexedEndOffset = END_OFFSET;

    assertThat(searchKey().code()).isEqualTo(ResponseCode.QUERY_NOT_FOUND);
  }

  @Test
  void topicWithOnlyOrderKeysIsNotScanned() {
    hasOnlyOrderKeys = true;
    addOrderKeys(3);

    RemotingResponse response = searchKey();

    assertThat(response.remark()).isEmpty();
    assertThat(response.bodyParts()).hasSize(3);
  }

  @Test
  void slowSearchOfOrderKeysIsIncomplete() {
    hasOnlyOrderKeys = true;
    findDurationMs = 900;
    addOrderKeys(20);

    assertThat(searchKey().remark()).contains("incomplete", "time limit");
  }

  @Test
  void groupBelowFormatVersion4IsScanned() {
    hasShards = false;
    indexedEndOffset = END_OFFSET;
    addLookupKey(0);

    assertThat(searchKey().remark()).contains("incomplete");
  }

  @Test
  void resultThatLacksAMessageBeyondTheTimeLimitSaysSo() {
    addLookupKey(END_OFFSET - 1);
    addLookupKey(0);

    RemotingResponse response = searchKey();

    assertThat(response.remark()).contains("incomplete", "time limit");
    assertThat(listMatches(response))
        .singleElement()
        .asString()
        .contains(KeySearch.INCOMPLETE_PROPERTY);
    assertThat(listMessages(response))
        .hasSize(2)
        .last()
        .asString()
        .contains("UNIQ_KEY\1" + KeySearch.INCOMPLETE_ID, "KEYS\1" + KEY);
  }

  @Test
  void completeResultHasNoMark() {
    endOffset = MESSAGES_PER_SECOND;
    addLookupKey(0);
    addLookupKey(endOffset - 1);

    RemotingResponse response = searchKey();

    assertThat(response.remark()).isEmpty();
    assertThat(listMessages(response))
        .hasSize(2)
        .noneMatch(message -> message.contains(KeySearch.INCOMPLETE_PROPERTY));
  }

  @ParameterizedTest
  @CsvSource({"64, false", "65, true"})
  void resultIsMarkedIfItsLimitIsBelowTheRequestedCount(int count, boolean isMarked) {
    requestedCount = count;
    LongStream.range(END_OFFSET - 100, END_OFFSET).forEach(this::addLookupKey);

    assertThat(listMessages(searchKey()))
        .hasSize(64)
        .allMatch(message -> message.contains(KeySearch.INCOMPLETE_PROPERTY) == isMarked);
  }

  private static List<String> listMessages(RemotingResponse response) {
    return response.bodyParts().stream().map(bytes -> new String(bytes, UTF_8)).toList();
  }

  private static List<String> listMatches(RemotingResponse response) {
    return listMessages(response).stream()
        .filter(message -> !message.contains(KeySearch.INCOMPLETE_ID))
        .toList();
  }

  private void addOrderKeys(int count) {
    for (long offset = 0; offset < count; offset++) {
      recordsByOffset.put(offset, new RecordContent(KEY, "", Map.of(), "body".getBytes(UTF_8)));
    }
  }

  private void addLookupKey(long offset) {
    recordsByOffset.put(
        offset, new RecordContent("", "", Map.of("KEYS", KEY), "body".getBytes(UTF_8)));
  }

  private RemotingResponse searchKey() {
    if (hasShards) {
      metadata = new LayoutEditor(metadata).enableShards().build();
    }
    runtime.addNode("node:7400", new ScriptedNode());
    ClusterClient cluster =
        new ClusterClient(
            runtime, List.of(ServerAddress.parse("node:7400")), Duration.ofSeconds(1));
    Gateway gateway = new Gateway(cluster, 0, 0, HostAddress.UNKNOWN, () -> true);
    var _ = gateway.loadMetadata();
    runtime.advanceMs(100);
    KeySearch search = createSearch(gateway);
    TopicMetadata topic = metadata.getTopic("orders");
    Row row =
        new Row(
            new LocalQueue(topic, topic.listQueues().getFirst()),
            0,
            new QueueDescription(0, 0, endOffset, QueueDescription.NO_SUBSCRIPTION),
            0);

    CompletableFuture<RemotingResponse> response =
        search.searchQueues(() -> CompletableFuture.completedFuture(List.of(row)));
    runtime.advanceMs(CLIENT_TIMEOUT_MS);

    assertThat(response).isDone();
    return response.join();
  }

  /** Only a connection can create a request. */
  private KeySearch createSearch(Gateway gateway) {
    List<KeySearch> searches = new ArrayList<>();
    RequestDispatcher dispatcher = new RequestDispatcher();
    dispatcher.registerHandler(
        RequestCode.QUERY_MESSAGE,
        request -> {
          searches.add(new KeySearch(gateway, new MessageReader(gateway), request));
          return new CompletableFuture<>();
        });
    EmbeddedChannel channel = new EmbeddedChannel();
    RemotingConnection.serveChannel(channel, null, new ConnectionBudgets(1 << 20), dispatcher);
    Map<String, String> fields =
        Map.of(
            "key",
            KEY,
            "maxNum",
            "" + requestedCount,
            "beginTimestamp",
            "0",
            "endTimestamp",
            "" + Long.MAX_VALUE);
    ByteBuf frame = Unpooled.buffer();
    HeaderFormat.JSON.writeFrame(
        frame,
        new RemotingHeader(RequestCode.QUERY_MESSAGE.getCode(), 0, 1, 0, "", fields),
        List.of());
    channel.writeInbound(frame);
    channel.finishAndReleaseAll();
    return searches.getFirst();
  }

  private final class ScriptedNode implements RequestHandler {
    @Override
    public void handleRequest(Request request, ByteBuf body) {
      switch (request.type()) {
        case GET_METADATA -> {
          long knownVersion = GetMetadataRequest.decode(body).knownVersion();
          request.sendResponse(
              new MetadataUpdateCache()
                  .getUpdateFor(Principal.NODE, metadata, new GetMetadataRequest(knownVersion)));
        }
        case FIND_MESSAGES -> {
          Page<FoundMessage> page = findNextMessage(FindMessagesRequest.decode(body));
          runtime.schedule(Duration.ofMillis(findDurationMs), () -> request.sendResponse(page));
        }
        case NARROW_KEY_SEARCH ->
            request.sendResponse(findCandidates(NarrowKeySearchRequest.decode(body)));
        case FETCH -> {
          FetchRequest fetch = FetchRequest.decode(body);
          runtime.schedule(
              Duration.ofMillis(FETCH_DURATION_MS),
              () -> request.sendResponse((Encodable) target -> writeEntries(target, fetch)));
        }
        default -> request.sendError(ErrorCode.OVERLOADED, "scripted failure");
      }
    }

    /** KeyIndexTest tests the real index. */
    private KeyCandidates findCandidates(NarrowKeySearchRequest search) {
      assertThat(search.wordHash()).isEqualTo(KeyHash.hashKey(KEY.getBytes(UTF_8)));
      if (hasOnlyOrderKeys) {
        return new KeyCandidates(true, search.startOffset(), List.of());
      }
      long indexedEnd = Math.min(indexedEndOffset, search.endOffset());
      long startOffset = Math.max(search.startOffset(), indexedEnd - INDEX_PAGE_OFFSETS);
      List<OffsetRange> ranges = new ArrayList<>();
      recordsByOffset
          .subMap(startOffset, indexedEnd)
          .keySet()
          .forEach(offset -> ranges.add(new OffsetRange(offset, offset + 1)));
      ranges.add(new OffsetRange(indexedEnd, search.endOffset()));
      return new KeyCandidates(false, startOffset, ranges);
    }

    /** A page has one message if its key's messages are large, or far apart in the queue. */
    private Page<FoundMessage> findNextMessage(FindMessagesRequest find) {
      for (var entry : recordsByOffset.tailMap(find.cursor().major()).entrySet()) {
        if (entry.getValue().getKeyHash() == find.filter().keyHash()) {
          long offset = entry.getKey();
          ByteBuf record = Unpooled.buffer();
          writeRecord(record, entry.getValue());
          FoundMessage found =
              new FoundMessage(
                  MessageState.VISIBLE,
                  offset,
                  offset,
                  FoundMessage.NONE,
                  List.of(),
                  ByteBufUtil.getBytes(record));
          return new Page<>(List.of(found), new Cursor(offset + 1, 0));
        }
      }
      return new Page<>(List.of(), null);
    }

    private void writeEntries(ByteBuf target, FetchRequest fetch) {
      long nextOffset = fetch.startOffset();
      for (var entry : recordsByOffset.subMap(nextOffset, fetch.endOffset()).entrySet()) {
        DeliveryEntries.writeRecordPrefix(target, entry.getKey(), entry.getKey());
        writeRecord(target, entry.getValue());
        nextOffset = entry.getKey() + 1;
      }
      if (nextOffset < fetch.endOffset()) {
        DeliveryEntries.writeGap(target, 0, nextOffset, fetch.endOffset());
      }
    }

    private static void writeRecord(ByteBuf target, RecordContent content) {
      content.writeRecord(target, 0, 0, MessageRecord.NOT_DELAYED, 1);
    }

    @Override
    public void onConnectionClosed(ClientConnection connection) {}
  }
}
