package io.pomelo.rocketmq.admin;

import io.pomelo.connector.cluster.Gateway;
import io.pomelo.connector.cluster.LocatedMessage;
import io.pomelo.connector.cluster.MessageReader;
import io.pomelo.rocketmq.remoting.RemotingResponse;
import io.pomelo.rocketmq.remoting.RequestCode;
import io.pomelo.rocketmq.remoting.RequestDispatcher;
import io.pomelo.rocketmq.remoting.ResponseCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Looks up messages by offset id, by key and by unique key. */
public final class MessageAdminService {
  private final Gateway gateway;
  private final MessageReader reader;
  private final OffsetTables tables;
  private final SearchScopes scopes;

  public MessageAdminService(Gateway gateway, MessageReader reader) {
    this.gateway = gateway;
    this.reader = reader;
    tables = new OffsetTables(gateway, reader);
    scopes = new SearchScopes(gateway);
  }

  public void registerHandlers(RequestDispatcher dispatcher) {
    dispatcher.registerHandler(
        RequestCode.VIEW_MESSAGE_BY_ID,
        request ->
            reader
                .getLookups()
                .readMessage(request.getLong("offset"))
                .thenApply(message -> message.checkReadableBy(request.getPrincipal()))
                .thenCompose(this::createResponse));
    dispatcher.registerHandler(
        RequestCode.QUERY_MESSAGE,
        request -> {
          KeySearch search = new KeySearch(gateway, reader, request);
          return scopes
              .selectHomeIds(request)
              .thenCompose(
                  homeIds ->
                      search.searchQueues(
                          () -> tables.readBrokerRows(request.getTopic(), homeIds)));
        });
  }

  private CompletableFuture<RemotingResponse> createResponse(LocatedMessage message) {
    return gateway
        .getOffsetBases()
        .loadBase(message.queue())
        .thenApply(
            base ->
                new RemotingResponse(
                    ResponseCode.SUCCESS,
                    "",
                    Map.of(),
                    List.of(message.encodeMessage().getBytes(base))));
  }
}
