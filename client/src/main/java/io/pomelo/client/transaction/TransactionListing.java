package io.pomelo.client.transaction;

import io.pomelo.client.OpenTransaction;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.Callback;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.RequestException;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.transaction.ListTransactionsRequest;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the oldest open transactions from the broker groups, in parallel, on the event loop. */
public final class TransactionListing {
  private static final TransactionList EMPTY_PAGE = new TransactionList(List.of());

  private final ClusterClient cluster;
  private final Predicate<OpenTransaction> filter;
  private final int maxCount;
  private final Callback<List<OpenTransaction>> callback;
  private final List<OpenTransaction> transactions = new ArrayList<>();
  private int remainingGroupCount;
  private boolean failed;
  private @Nullable Set<Integer> omittedGroupIds;

  public TransactionListing(
      ClusterClient cluster,
      Predicate<OpenTransaction> filter,
      int maxCount,
      Callback<List<OpenTransaction>> callback) {
    this.filter = filter;
    this.maxCount = Math.max(0, maxCount);
    this.cluster = cluster;
    this.callback = callback;
  }

  /** Omits the groups in {@code groupIds}, and adds those that time out instead of failing. */
  public void startOmitting(Set<Integer> groupIds) {
    omittedGroupIds = groupIds;
    start();
  }

  public void start() {
    cluster
        .getMetadataCache()
        .loadAny(cluster.getRequestTimeout(), Callback.of(this::readGroups, this::reportFailure));
  }

  static OpenTransaction toOpenTransaction(
      MessageId transactionId, TransactionDescription description, boolean keyUnreadable) {
    return new OpenTransaction(
        transactionId.toString(),
        description.producerGroup(),
        description.topic(),
        description.key(),
        description.messageCount(),
        description.preparedAtMs(),
        description.checkCount(),
        description.waitingCount(),
        keyUnreadable);
  }

  private void readGroups(ClusterMetadata metadata) {
    remainingGroupCount = metadata.getGroups().size();
    for (GroupMetadata group : metadata.getGroups()) {
      if (omittedGroupIds != null && omittedGroupIds.contains(group.groupId())) {
        handlePage(group.groupId(), EMPTY_PAGE, 0);
      } else {
        readPage(group.groupId(), 0, maxCount);
      }
    }
  }

  private void handleGroupFailure(int groupId, RequestException failure) {
    if (omittedGroupIds != null && failure.getErrorCode() == ErrorCode.TIMEOUT) {
      omittedGroupIds.add(groupId);
      handlePage(groupId, EMPTY_PAGE, 0);
    } else {
      reportFailure(failure);
    }
  }

  private void readPage(int groupId, long afterPosition, int remainingCount) {
    Call<TransactionList> call =
        new Call<>(
            FrameType.LIST_TRANSACTIONS,
            new ListTransactionsRequest(afterPosition),
            TransactionList::decode);
    cluster
        .getGroupLeader(groupId)
        .sendWithRetries(
            call,
            cluster.getRequestTimeout(),
            Callback.of(
                page -> handlePage(groupId, page, remainingCount),
                failure -> handleGroupFailure(groupId, failure)));
  }

  private void handlePage(int groupId, TransactionList response, int remainingCount) {
    List<TransactionDescription> page = response.transactions();
    UUID clusterId = cluster.getMetadataCache().getMetadata().getClusterId();
    List<OpenTransaction> matches =
        page.stream()
            .map(
                description ->
                    toOpenTransaction(
                        new MessageId(clusterId, response.getTransactionId(groupId, description)),
                        description,
                        response.unreadablePositions().contains(description.position())))
            .filter(filter)
            .toList();
    transactions.addAll(matches);
    if (!page.isEmpty() && matches.size() < remainingCount) {
      readPage(groupId, page.get(page.size() - 1).position(), remainingCount - matches.size());
    } else if (--remainingGroupCount == 0) {
      transactions.sort(Comparator.comparingLong(OpenTransaction::preparedAtMs));
      callback.onResponse(transactions.stream().limit(maxCount).toList());
    }
  }

  private void reportFailure(RequestException failure) {
    if (!failed) {
      failed = true;
      callback.onFailure(failure);
    }
  }
}
