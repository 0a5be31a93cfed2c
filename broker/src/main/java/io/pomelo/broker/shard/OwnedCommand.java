package io.pomelo.broker.shard;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.move.OwnerResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.security.NamePatterns;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lets a command that names in-memory state by record id reach the group that has that state. */
public final class OwnedCommand {
  /** The component that has the state. */
  public interface Handler {
    /** Returns false if applying the item here could have no effect. */
    boolean mayOwnRecord(GlobalRecordId id);

    /** Returns one result for each item, or null, with nothing changed, to be called again. */
    @Nullable List<ErrorCode> tryApplyItems(OwnerRequest request);
  }

  private final BrokerContext context;
  private final OwnerSearches searches;
  private final FrameType frameType;
  private final int commandType;
  private final ErrorCode unknownResult;
  private final Handler handler;

  /**
   * Registers the request that other groups send, and its command.
   *
   * @param unknownResult what {@code handler} answers for an item that it does not have
   */
  public OwnedCommand(
      BrokerContext context,
      OwnerSearches searches,
      FrameType frameType,
      int commandType,
      ErrorCode unknownResult,
      Handler handler) {
    this.context = context;
    this.searches = searches;
    this.frameType = frameType;
    this.commandType = commandType;
    this.unknownResult = unknownResult;
    this.handler = handler;
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerLeaderHandler(
        frameType,
        OwnerRequest::decode,
        (request, items) ->
            searches.runAsConfirmedLeader(request, () -> handleRequest(request, items)));
    dispatcher.deferWhileFrozen(frameType);
    dispatcher.registerCommandHandler(commandType, this::applyCommand);
  }

  /** Passes the results of the items' owners to {@code completion}. */
  public void forwardRequest(OwnerRequest request, Consumer<List<ErrorCode>> completion) {
    searches.startSearch(frameType, request, List.of(unknownResult), completion);
  }

  /**
   * Completes the {@code results} of a request that this group has applied, by forwarding the
   * unknown items that may have moved.
   *
   * @param itemFinder returns the item at an index, with an id of this group
   */
  public void forwardUnknownItems(
      List<ErrorCode> results,
      IntFunction<OwnerRequest.Item> itemFinder,
      NamePatterns scope,
      Consumer<List<ErrorCode>> completion) {
    List<Integer> indexes =
        !results.contains(unknownResult)
            ? List.of()
            : IntStream.range(0, results.size())
                .filter(
                    index ->
                        results.get(index) == unknownResult
                            && searches.mayHaveMoved(itemFinder.apply(index).recordId()))
                .boxed()
                .toList();
    if (indexes.isEmpty()) {
      completion.accept(results);
      return;
    }
    forwardRequest(
        new OwnerRequest(
            context.groupId(), indexes.stream().map(itemFinder::apply).toList(), scope),
        ownerResults -> {
          IntStream.range(0, indexes.size())
              .forEach(i -> results.set(indexes.get(i), ownerResults.get(i)));
          completion.accept(results);
        });
  }

  private void handleRequest(Request request, OwnerRequest items) {
    if (context.log().getFormatVersion() >= FormatVersion.V4
        && items.items().stream().map(items::getId).anyMatch(handler::mayOwnRecord)) {
      context.proposer().proposeRequest(request, commandType, items);
    } else {
      sendResults(request, Collections.nCopies(items.items().size(), unknownResult));
    }
  }

  private boolean applyCommand(Command command) {
    List<ErrorCode> results =
        handler.tryApplyItems(OwnerRequest.decode(command.body().duplicate()));
    if (results != null && command.request() != null) {
      sendResults(command.request(), results);
    }
    return results != null;
  }

  private void sendResults(Request request, List<ErrorCode> results) {
    searches.sendResults(
        request,
        searches.getOwnership().getDecidedVersion(),
        results.stream()
            .map(result -> new OwnerResponse.Result(result, result != unknownResult))
            .toList());
  }
}
