package io.pomelo.rocketmq.admin;

import io.pomelo.client.inspection.LeaderRequests;
import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocalQueue;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.connector.cluster.OwnerRequests.Routed;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the per-queue tables of topic and consumer statistics. */
final class OffsetTables {
  /** Each time costs a read, so a table has them only for this many of its queues. */
  private static final int MAX_TIME_COUNT = 1024;

  /**
   * A queue, the base of its clients' offsets, its own offsets, and the store time of the message
   * before the offset of interest, or 0.
   */
  record Row(LocalQueue queue, long offsetBase, QueueDescription offsets, long previousTimeMs) {}

  private final Gateway gateway;
  private final MessageReader reader;
  private final LeaderRequests requests;

  OffsetTables(Gateway gateway, MessageReader reader) {
    this.gateway = gateway;
    this.reader = reader;
    requests = new LeaderRequests(gateway.getCluster());
  }

  /**
   * Returns a row without a time for each of the topic's queues on this node's brokers. {@code
   * group} may be empty.
   */
  CompletableFuture<List<Row>> readRows(String topic, String group) {
    return readRows(
        topic, gateway.getQueues()::listServedHomeIds, group, /* needsExactStart= */ false);
  }

  /** Like {@link #readRows}, for statistics: no expired message follows a row's start offset. */
  CompletableFuture<List<Row>> readExactRows(String topic, String group) {
    return readRows(
        topic, gateway.getQueues()::listServedHomeIds, group, /* needsExactStart= */ true);
  }

  /** Like {@link #readRows}, for the brokers of {@code homeIds}, and without a group. */
  CompletableFuture<List<Row>> readBrokerRows(String topic, List<Integer> homeIds) {
    return readRows(topic, _ -> homeIds, "", /* needsExactStart= */ false);
  }

  private CompletableFuture<List<Row>> readRows(
      String topic,
      Function<String, List<Integer>> homeSelector,
      String group,
      boolean needsExactStart) {
    List<Row> rows = new ArrayList<>();
    return gateway
        .loadMetadataWithTopic(topic)
        .thenCompose(
            _ ->
                gateway
                    .getOwners()
                    .sendToOwners(
                        homeSelector.apply(topic).stream()
                            .map(homeId -> gateway.getQueues().getTopic(topic, homeId))
                            .flatMap(served -> served.getQueues().stream())
                            .toList(),
                        Function.identity(),
                        (groupId, batch) ->
                            requests
                                .describeQueues(
                                    groupId,
                                    batch.getFirst().queue().topic(),
                                    group,
                                    needsExactStart)
                                .thenCompose(descriptions -> addRows(rows, batch, descriptions))))
        .thenApply(_ -> rows);
  }

  /** Returns the elements of {@code batch} that {@code descriptions} lack. */
  private CompletableFuture<List<Routed<LocalQueue>>> addRows(
      List<Row> rows, List<Routed<LocalQueue>> batch, List<QueueDescription> descriptions) {
    Map<Integer, QueueDescription> descriptionsById =
        descriptions.stream()
            .collect(Collectors.toMap(QueueDescription::queueId, Function.identity()));
    return LeaderRequests.flatMapEach(
        batch,
        routed -> {
          QueueDescription offsets = descriptionsById.get(routed.queue().getQueueId());
          return offsets == null
              ? CompletableFuture.completedFuture(List.of(routed))
              : gateway
                  .getOffsetBases()
                  .loadBase(routed.queue())
                  .thenApply(
                      base -> {
                        rows.add(new Row(routed.queue(), base, offsets, 0));
                        return List.of();
                      });
        });
  }

  /**
   * Returns the table of {@code rows}, after reading the time of the message before each one's
   * offset.
   */
  CompletableFuture<RemotingResponse> createResponse(
      List<Row> rows,
      ToLongFunction<QueueDescription> offsetSelector,
      Function<Row, Object> formatter) {
    return LeaderRequests.mapEach(
            IntStream.range(0, rows.size()).boxed().toList(),
            index -> {
              Row row = rows.get(index);
              long offset = offsetSelector.applyAsLong(row.offsets());
              return index < MAX_TIME_COUNT && offset > row.offsets().startOffset()
                  ? addPreviousTime(row, offset)
                  : CompletableFuture.completedFuture(row);
            })
        .thenApply(
            timedRows ->
                RemotingResponse.ofOffsetTable(
                    timedRows.stream()
                        .collect(
                            Collectors.toMap(row -> row.queue().toMessageQueue(), formatter))));
  }

  private CompletableFuture<Row> addPreviousTime(Row row, long offset) {
    return reader
        .fetchRange(row.queue(), offset - 1, offset, 1)
        .thenApply(
            range ->
                range.messages().isEmpty()
                    ? row
                    : new Row(
                        row.queue(),
                        row.offsetBase(),
                        row.offsets(),
                        range.messages().getFirst().location().storedAtMs()));
  }
}
