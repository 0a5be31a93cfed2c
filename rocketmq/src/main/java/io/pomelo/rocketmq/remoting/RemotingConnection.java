package io.pomelo.rocketmq.remoting;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.pomelo.connector.message.HostAddress;
import io.pomelo.connector.producer.SendOutcome;
import io.pomelo.connector.producer.StockConnection;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.security.ConnectionLogin;
import io.pomelo.protocol.security.Principal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection, used on its event loop. Requests are dispatched in arrival order. The
 * frames that one pass of the loop sends share a buffer and a system call.
 */
public final class RemotingConnection implements StockConnection {
  /** A connection that holds less than this is served even while a shared budget is exceeded. */
  private static final int RESERVED_BYTES = 64 << 10;

  /** Above this many unsent bytes, a connection is neither read nor given messages. */
  private static final int MAX_UNSENT_BYTES = 2 << 20;

  /** The heap objects of an unanswered request. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final long RESPONSE_TIMEOUT_SECONDS = 10;

  /** Every Java client answers this request, and logs nothing if it has no such group. */
  private static final int GET_CONSUMER_STATUS_FROM_CLIENT = 221;

  private static final Map<String, String> PROBE_FIELDS =
      Map.of("topic", "%PROBE%", "group", "%PROBE%");

  private final Channel channel;
  private final @Nullable SignatureVerifier verifier;
  private final InetSocketAddress remoteAddress;
  private final HostAddress remoteHost;
  private final ConnectionBudgets budgets;
  private final RequestDispatcher dispatcher;
  private final ArrayDeque<Runnable> blockedTasks = new ArrayDeque<>();
  private final Map<Integer, CompletableFuture<RemotingResponse>> awaitedResponses =
      new HashMap<>();
  private @Nullable ByteBuf output;
  private long requestBytes;
  private long unsentBytes;
  private int lastOpaque;
  private boolean hasReceivedData;
  private boolean hasSentResponse;
  private long activityCount;

  private RemotingConnection(
      Channel channel,
      @Nullable ConnectionLogin login,
      ConnectionBudgets budgets,
      RequestDispatcher dispatcher) {
    this.channel = channel;
    this.verifier = login == null ? null : new SignatureVerifier(login);
    this.budgets = budgets;
    this.dispatcher = dispatcher;
    remoteAddress =
        channel.remoteAddress() instanceof InetSocketAddress address
            ? address
            : new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    remoteHost = HostAddress.of(remoteAddress);
  }

  /** Starts to pass the requests of {@code channel} to {@code dispatcher}. */
  public static RemotingConnection serveChannel(
      Channel channel,
      @Nullable ConnectionLogin login,
      ConnectionBudgets budgets,
      RequestDispatcher dispatcher) {
    RemotingConnection connection = new RemotingConnection(channel, login, budgets, dispatcher);
    channel.pipeline().addLast(new RemotingDecoder(connection));
    return connection;
  }

  public InetSocketAddress getRemoteAddress() {
    return remoteAddress;
  }

  public HostAddress getRemoteHost() {
    return remoteHost;
  }

  /**
   * Returns whether data has arrived since the previous call, or may wait behind the request
   * budget.
   */
  public boolean takeActivity() {
    boolean wasActive = hasReceivedData || isPausedByBudget();
    hasReceivedData = false;
    return wasActive;
  }

  /** Returns whether the node does not read the connection, for a reason of its own. */
  public boolean isPausedByBudget() {
    return !channel.config().isAutoRead() && isWritable();
  }

  /** Increases when the client sends data, or reads responses that have paused its connection. */
  public long getActivityCount() {
    return activityCount;
  }

  public boolean hasSentResponse() {
    return hasSentResponse;
  }

  void recordReceivedData() {
    activityCount++;
    hasReceivedData = true;
  }

  @Override
  public boolean isOpen() {
    return channel.isOpen();
  }

  public void close() {
    var _ = channel.close();
  }

  @Override
  public CompletableFuture<Boolean> sendProbe() {
    return sendRequest(GET_CONSUMER_STATUS_FROM_CLIENT, PROBE_FIELDS)
        .thenApply(response -> isOpen() && response.code() != ResponseCode.SERVICE_NOT_AVAILABLE);
  }

  /** The protocol has no cancellation. */
  @Override
  public long getCancellationCount() {
    return 0;
  }

  @Override
  public void addCloseListener(Runnable listener) {
    channel.closeFuture().addListener(_ -> listener.run());
  }

  /** Returns false while large responses must wait for the client to read earlier ones. */
  public boolean isWritable() {
    return unsentBytes < RESERVED_BYTES
        || (unsentBytes < MAX_UNSENT_BYTES && !budgets.responses().isExceeded());
  }

  /**
   * Returns whether so much is unsent that even a response which has already been read must wait.
   */
  public boolean isSaturated() {
    return unsentBytes >= 8L * MAX_UNSENT_BYTES;
  }

  /** Runs {@code task} once a connection that is not writable has become so, or has closed. */
  public void runWhenWritable(Runnable task) {
    blockedTasks.add(task);
  }

  public void sendOneWay(int code, Map<String, String> fields, List<byte[]> bodyParts) {
    sendFrame(
        HeaderFormat.JSON,
        createRequestHeader(code, RemotingHeader.ONE_WAY_FLAG, fields),
        bodyParts);
  }

  /** Sends a request to the client, and returns its response or an error that reports a timeout. */
  public CompletableFuture<RemotingResponse> sendRequest(int code, Map<String, String> fields) {
    RemotingHeader header = createRequestHeader(code, 0, fields);
    CompletableFuture<RemotingResponse> response = new CompletableFuture<>();
    awaitedResponses.put(header.opaque(), response);
    sendFrame(HeaderFormat.JSON, header, List.of());
    RemotingResponse timeout =
        RemotingResponse.ofError(
            ResponseCode.SERVICE_NOT_AVAILABLE,
            "client "
                + remoteAddress
                + " did not answer within "
                + RESPONSE_TIMEOUT_SECONDS
                + " s");
    var _ =
        channel
            .eventLoop()
            .schedule(
                () -> completeRequest(header.opaque(), timeout),
                RESPONSE_TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
    return response;
  }

  /** Counts a send against the credential's quotas, or throws OVERLOADED. */
  public void chargeSend(int messageCount, int byteCount) {
    if (verifier != null) {
      verifier.getLogin().chargeSend(messageCount, byteCount);
    }
  }

  /** The result changes only between frames, when the connection holds none of the budget. */
  ByteBudget getPartialFrameBudget() {
    return isAuthenticated() ? budgets.partialFrames() : budgets.unauthenticatedFrames();
  }

  /** Also true on an unsecured node. */
  boolean isAuthenticated() {
    return verifier == null || verifier.getLogin().isAuthenticated();
  }

  /** Returns a request that has passed authentication, authorization and the request quota. */
  RemotingRequest admitRequest(RemotingHeader header, byte[] body) {
    if (verifier == null) {
      return new RemotingRequest(this, Principal.UNSECURED, header, body);
    }
    RemotingRequest request =
        new RemotingRequest(this, verifier.verifyRequest(header, body), header, body);
    if (request.getCode().countsTowardRequestQuota()) {
      verifier.getLogin().chargeRequest();
    }
    RemotingAuthorizer.authorizeRequest(request);
    return request;
  }

  void handleFrame(HeaderFormat format, RemotingHeader header, byte[] body, int frameSize) {
    if (header.isResponse()) {
      hasSentResponse = true;
      completeRequest(
          header.opaque(),
          new RemotingResponse(header.code(), header.remark(), header.fields(), List.of(body)));
      return;
    }
    // The callback must not retain the header: a consumer keeps one pull waiting for each queue.
    // Those pulls have their own limit.
    int opaque = header.opaque();
    int code = header.code();
    boolean isOneWay = header.isOneWay();
    int heldBytes = RequestCode.isPull(header.code()) ? 0 : frameSize + REQUEST_OVERHEAD_BYTES;
    addRequestBytes(heldBytes);
    var _ =
        dispatcher
            .dispatchRequest(this, header, body)
            .whenComplete(
                (response, failure) -> {
                  addRequestBytes(-heldBytes);
                  RemotingResponse outcome =
                      failure == null ? response : RequestDispatcher.convertFailure(failure);
                  if (!isOneWay) {
                    sendResponse(format, opaque, qualifyRefusal(code, outcome));
                  }
                });
  }

  void refuseFrame(HeaderFormat format, RemotingHeader header, String reason) {
    if (!header.isOneWay() && !header.isResponse()) {
      sendResponse(
          format,
          header.opaque(),
          qualifyRefusal(
              header.code(), RemotingResponse.ofError(ResponseCode.SERVICE_NOT_AVAILABLE, reason)));
    }
  }

  /**
   * Covers the sends that a quota or a buffer refuses before their handler; see {@link
   * SendOutcome}.
   */
  private static RemotingResponse qualifyRefusal(int requestCode, RemotingResponse response) {
    return response.code() == ResponseCode.SERVICE_NOT_AVAILABLE && RequestCode.isSend(requestCode)
        ? RemotingResponse.ofError(
            ResponseCode.SYSTEM_ERROR, SendOutcome.EARLIER_ATTEMPT_WARNING + response.remark())
        : response;
  }

  private RemotingHeader createRequestHeader(int code, int flags, Map<String, String> fields) {
    return new RemotingHeader(code, RemotingHeader.VERSION_5_5_1, ++lastOpaque, flags, "", fields);
  }

  private void completeRequest(int opaque, RemotingResponse response) {
    CompletableFuture<RemotingResponse> future = awaitedResponses.remove(opaque);
    if (future != null) {
      future.complete(response);
    }
  }

  private void sendResponse(HeaderFormat format, int opaque, RemotingResponse response) {
    sendFrame(
        format,
        new RemotingHeader(
            response.code(),
            RemotingHeader.VERSION_5_5_1,
            opaque,
            RemotingHeader.RESPONSE_FLAG,
            response.remark(),
            response.fields()),
        response.bodyParts());
  }

  private void sendFrame(HeaderFormat format, RemotingHeader header, List<byte[]> bodyParts) {
    if (!isOpen()) {
      return;
    }
    if (output == null) {
      output = channel.alloc().ioBuffer(RESERVED_BYTES / 4);
    }
    int start = output.writerIndex();
    format.writeFrame(output, header, bodyParts);
    addUnsentBytes(output.writerIndex() - start);
    if (start == 0) {
      channel.eventLoop().execute(this::flushOutput);
    }
  }

  private void flushOutput() {
    ByteBuf frames = Objects.requireNonNull(output);
    output = null;
    int byteCount = frames.readableBytes();
    channel
        .writeAndFlush(frames)
        .addListener(
            _ -> {
              activityCount += isWritable() ? 0 : 1;
              addUnsentBytes(-byteCount);
              while (isWritable() && !blockedTasks.isEmpty()) {
                blockedTasks.remove().run();
              }
            });
  }

  private void addRequestBytes(int byteCount) {
    requestBytes += byteCount;
    budgets.requests().addBytes(byteCount);
    updateReading();
  }

  private void addUnsentBytes(int byteCount) {
    unsentBytes += byteCount;
    budgets.responses().addBytes(byteCount);
    updateReading();
  }

  /** A paused connection holds bytes of its own, whose release calls this again. */
  private void updateReading() {
    boolean mayRead =
        isWritable() && (requestBytes < RESERVED_BYTES || !budgets.requests().isExceeded());
    if (channel.config().isAutoRead() != mayRead) {
      channel.config().setAutoRead(mayRead);
    }
  }
}
