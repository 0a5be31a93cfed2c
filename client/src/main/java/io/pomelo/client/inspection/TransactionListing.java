package io.pomelo.client.inspection;

import io.pomelo.client.OpenTransaction;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.transaction.CheckResponder;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.transaction.ListTransactionsRequest;
import io.pomelo.protocol.transaction.TransactionDescription;
import io.pomelo.protocol.transaction.TransactionList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Reads the oldest open transactions from the broker groups, in parallel. */
public final class TransactionListing {
  private static final TransactionList EMPTY_PAGE = new TransactionList(List.of());

  private final LeaderRequests requests;
  private final Predicate<OpenTransaction> filter;
  private final int maxCount;

  public TransactionListing(
      LeaderRequests requests, Predicate<OpenTransaction> filter, int maxCount) {
    this.requests = requests;
    this.filter = filter;
    this.maxCount = Math.max(0, maxCount);
  }

  /** Asks the controller only if a broker group finds the cached metadata outdated. */
  public CompletableFuture<List<OpenTransaction>> listTransactions() {
    return requests
        .loadCachedView()
        .thenCompose(view -> requests.readInLayout(view, this::readGroups));
  }

  private CompletableFuture<List<OpenTransaction>> readGroups(MetadataLookup view) {
    return LeaderRequests.flatMapEach(
            view.listAllGroupIds(), groupId -> new GroupReader(view, groupId).readPages())
        .thenApply(
            transactions ->
                transactions.stream()
                    .sorted(Comparator.comparingLong(OpenTransaction::preparedAtMs))
                    .limit(maxCount)
                    .toList());
  }

  private final class GroupReader {
    private final MetadataLookup view;
    private final int groupId;
    private final List<OpenTransaction> matches = new ArrayList<>();
    private long lastPosition;

    GroupReader(MetadataLookup view, int groupId) {
      this.view = view;
      this.groupId = groupId;
    }

    CompletableFuture<List<OpenTransaction>> readPages() {
      return AsyncLoop.repeatStep(this::readPage).thenApply(completed -> matches);
    }

    /** Returns whether another page is needed. */
    private CompletableFuture<Boolean> readPage() {
      Call<TransactionList> call =
          new Call<>(
              FrameType.LIST_TRANSACTIONS,
              view.appendVersion(new ListTransactionsRequest(lastPosition)),
              TransactionList::decode);
      return requests.sendRead(groupId, call, EMPTY_PAGE).thenApply(this::addMatches);
    }

    private boolean addMatches(TransactionList page) {
      for (TransactionDescription description : page.transactions()) {
        lastPosition = description.position();
        OpenTransaction transaction =
            CheckResponder.toOpenTransaction(
                new MessageId(
                    view.getMetadata().getClusterId(), page.getTransactionId(groupId, description)),
                description,
                page.unreadablePositions().contains(lastPosition));
        if (filter.test(transaction)) {
          matches.add(transaction);
        }
      }
      return !page.transactions().isEmpty() && matches.size() < maxCount;
    }
  }
}
