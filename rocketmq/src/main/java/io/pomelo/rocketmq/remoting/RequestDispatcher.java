package io.pomelo.rocketmq.remoting;

import io.pomelo.client.SendRefusedException;
import io.pomelo.connector.request.Failures;
import io.pomelo.connector.request.RefusalException;
import io.pomelo.protocol.PomeloException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Passes every request to its handler, and turns failures into responses. */
public final class RequestDispatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);

  private final Map<RequestCode, Function<RemotingRequest, CompletableFuture<RemotingResponse>>>
      handlers = new EnumMap<>(RequestCode.class);

  private Consumer<RemotingRequest> requestCheck = _ -> {};

  /** {@code check} precedes each handler, and refuses a request by throwing. */
  public void setRequestCheck(Consumer<RemotingRequest> check) {
    requestCheck = check;
  }

  /** The handler runs on the event loop, and its future must complete there. */
  public void registerHandler(
      RequestCode code, Function<RemotingRequest, CompletableFuture<RemotingResponse>> handler) {
    handlers.put(code, handler);
  }

  /**
   * Makes each request with {@code code} wait for the future of {@code preparation}, unless that is
   * null. It is then checked again, and passed to the handler that is registered now.
   */
  public void addPreparation(
      RequestCode code, Function<RemotingRequest, @Nullable CompletableFuture<?>> preparation) {
    var handler = Objects.requireNonNull(handlers.get(code));
    handlers.put(
        code,
        request -> {
          CompletableFuture<?> wait = preparation.apply(request);
          return wait == null
              ? handler.apply(request)
              : wait.thenRun(() -> requestCheck.accept(request))
                  .thenCompose(_ -> handler.apply(request));
        });
  }

  public void registerSynchronousHandler(
      RequestCode code, Function<RemotingRequest, RemotingResponse> handler) {
    registerHandler(code, request -> CompletableFuture.completedFuture(handler.apply(request)));
  }

  /** Reports a refusal through the future, for {@link #convertFailure}. */
  CompletableFuture<RemotingResponse> dispatchRequest(
      RemotingConnection connection, RemotingHeader header, byte[] body) {
    try {
      RemotingRequest request = admitRequest(connection, header, body);
      if (LOGGER.isTraceEnabled()) {
        LOGGER.trace(
            "{} from {}: {} topic '{}', group '{}'",
            request.getCode(),
            connection.getRemoteAddress(),
            request.getCode().getAction(),
            request.getTopic(),
            request.getGroup());
      }
      requestCheck.accept(request);
      return Objects.requireNonNull(handlers.get(request.getCode())).apply(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static RemotingRequest admitRequest(
      RemotingConnection connection, RemotingHeader header, byte[] body) {
    try {
      return connection.admitRequest(header, body);
    } catch (PomeloException refusal) {
      // A 4.x client takes any error of this request for a missing offset, and would skip messages.
      if (header.code() == RequestCode.QUERY_CONSUMER_OFFSET.getCode()
          && header.version() < RemotingHeader.VERSION_5_0_0) {
        connection.close();
      }
      throw refusal;
    }
  }

  public static RemotingResponse convertFailure(Throwable failure) {
    return switch (Failures.unwrapFailure(failure)) {
      case RemotingException e ->
          RemotingResponse.ofError(e.getResponseCode(), String.valueOf(e.getMessage()));
      case RefusalException e ->
          RemotingResponse.ofError(
              selectResponseCode(e.getReason()), String.valueOf(e.getMessage()));
      case PomeloException e -> RemotingResponse.ofError(selectResponseCode(e), e.getMessage());
      case JacksonException e ->
          RemotingResponse.ofError(
              ResponseCode.INVALID_PARAMETER,
              "the JSON body is invalid: " + e.getOriginalMessage());
      case Throwable e -> {
        LOGGER.error("A RocketMQ request failed unexpectedly", e);
        yield RemotingResponse.ofError(ResponseCode.SYSTEM_ERROR, e.toString());
      }
    };
  }

  private static int selectResponseCode(RefusalException.Reason reason) {
    return switch (reason) {
      case ILLEGAL_MESSAGE -> ResponseCode.MESSAGE_ILLEGAL;
      case ILLEGAL_OPERATION -> ResponseCode.ILLEGAL_OPERATION;
      case INVALID_PARAMETER -> ResponseCode.INVALID_PARAMETER;
      case UNAVAILABLE -> ResponseCode.SERVICE_NOT_AVAILABLE;
    };
  }

  private static int selectResponseCode(PomeloException failure) {
    if (Failures.isOutcomeUnknown(failure)) {
      return ResponseCode.OUTCOME_UNKNOWN;
    }
    return switch (failure.getErrorCode()) {
      case UNAUTHENTICATED, PERMISSION_DENIED -> ResponseCode.NO_PERMISSION;
      case TOPIC_NOT_FOUND -> ResponseCode.TOPIC_NOT_EXIST;
      case INVALID_ARGUMENT, LIMIT_EXCEEDED, MALFORMED_FRAME, CLUSTER_MISMATCH ->
          failure instanceof SendRefusedException
              ? ResponseCode.MESSAGE_ILLEGAL
              : ResponseCode.INVALID_PARAMETER;
      case SUBSCRIPTION_NOT_FOUND -> ResponseCode.SUBSCRIPTION_GROUP_NOT_EXIST;
      case SUBSCRIPTION_CONFLICT, TIMER_NOT_FOUND, TRANSACTION_CONFLICT, TRANSACTION_NOT_FOUND ->
          ResponseCode.ILLEGAL_OPERATION;
      default -> ResponseCode.SERVICE_NOT_AVAILABLE;
    };
  }
}
