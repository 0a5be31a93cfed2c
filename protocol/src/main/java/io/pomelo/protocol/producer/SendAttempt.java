package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Describes one attempt of a RocketMQ client's send call. The attempts of a call can pass through
 * different nodes, so only the broker group that stores them can compare them.
 *
 * @param callId equal in all attempts of the call and in no other call, or null if no such value
 *     exists
 * @param bornAtMs the message's born time, by the client's clock
 * @param timing null unless the message must not be stored behind its client's later ones
 * @param hasGeneratedId whether the client library generates the message id for each call, so that
 *     no application can give two calls one {@code callId}
 * @param identity null unless the message is a timer that its client can recall
 */
public record SendAttempt(
    @Nullable UUID callId,
    long bornAtMs,
    @Nullable Timing timing,
    boolean hasGeneratedId,
    Tracking tracking,
    @Nullable AttemptIdentity identity)
    implements Encodable {
  public static final SendAttempt ANONYMOUS = new SendAttempt(null, 0, null);

  private static final int NO_ID = 0;
  private static final int ASSIGNABLE_ID = 1;
  private static final int GENERATED_ID = 2;

  // The first byte has the kind of id in its two lowest bits.
  private static final int ID_KIND_MASK = 3;
  private static final int TRACKING_SHIFT = 2;
  private static final int TRACKING_MASK = 3;
  private static final int HAS_IDENTITY = 16;

  private static final List<Tracking> TRACKINGS = List.of(Tracking.values());

  /**
   * Whether the rules of format version 4 apply: the node reports the acknowledgement of a half
   * message or a timer, and probes the client of an overtaken attempt. The ordinals are stored in
   * the log.
   */
  public enum Tracking {
    NONE,
    TRACKED,
    /**
     * Like TRACKED, and the client has answered a probe after the attempt was refused as overtaken.
     */
    VERIFIED,
    /**
     * Like TRACKED, and an earlier attempt of the same connection and order scope has no result
     * yet. If that one is refused as overtaken, so is this one. It needs format version 5.
     */
    PIPELINED
  }

  /**
   * A retry after more than the clients' default timeout opens a transaction of its own, because a
   * check of the first one can be under way.
   */
  public static final long MAX_SHARED_TRANSACTION_AGE_MS = 3500;

  public SendAttempt {
    hasGeneratedId &= callId != null;
  }

  public SendAttempt(@Nullable UUID callId, long bornAtMs, @Nullable Timing timing) {
    this(callId, bornAtMs, timing, false, Tracking.NONE, null);
  }

  public boolean isTracked() {
    return tracking != Tracking.NONE;
  }

  /** Returns whether a refusal as overtaken leads to a probe of the client. */
  public boolean isVerifiable() {
    return tracking == Tracking.TRACKED || tracking == Tracking.PIPELINED;
  }

  /** Returns {@link Timing#NO_ORDER_SCOPE} if the attempt has none. */
  public long getOrderScopeId() {
    return timing == null ? Timing.NO_ORDER_SCOPE : timing.orderScopeId;
  }

  public SendAttempt toPipelined() {
    return withTracking(Tracking.PIPELINED);
  }

  /** Returns this attempt in the form that a group of {@code formatVersion} applies. */
  public SendAttempt restrictToVersion(int formatVersion) {
    if (formatVersion < FormatVersion.V4) {
      return toUntracked();
    }
    return formatVersion < FormatVersion.V5 && tracking == Tracking.PIPELINED
        ? withTracking(Tracking.TRACKED)
        : this;
  }

  private SendAttempt withTracking(Tracking newTracking) {
    return new SendAttempt(callId, bornAtMs, timing, hasGeneratedId, newTracking, identity);
  }

  /** Returns this attempt after its client has answered a probe, with {@code newTiming}. */
  public SendAttempt toVerified(@Nullable Timing newTiming) {
    return new SendAttempt(
        callId, bornAtMs, newTiming, hasGeneratedId, Tracking.VERIFIED, identity);
  }

  /**
   * Returns what a group of format version 3 can apply. It would give all attempts with an
   * assignable call id one transaction, although they can belong to different calls.
   */
  public SendAttempt toUntracked() {
    if (!isTracked()) {
      return this;
    }
    Timing checkedTiming =
        timing != null && tracking == Tracking.VERIFIED
            ? new Timing(timing.clientId, timing.connectionId, timing.requestId, timing.timeoutMs)
            : timing;
    return new SendAttempt(
        hasGeneratedId ? callId : null,
        bornAtMs,
        checkedTiming,
        hasGeneratedId,
        Tracking.NONE,
        null);
  }

  /**
   * The position of an attempt among those of its client.
   *
   * @param requestId increases with each request of the client and wraps around, or is always 0
   * @param timeoutMs the age from which the attempt must not be stored
   * @param orderScopeId names the client and the key or queue, if {@code timeoutMs} is only an
   *     upper bound. The attempt is then not stored behind a later one of that scope either
   */
  public record Timing(
      long clientId, long connectionId, int requestId, int timeoutMs, long orderScopeId)
      implements Encodable {
    public static final long NO_ORDER_SCOPE = 0;

    public Timing(long clientId, long connectionId, int requestId, int timeoutMs) {
      this(clientId, connectionId, requestId, timeoutMs, NO_ORDER_SCOPE);
    }

    public static Timing decode(ByteBuf source) {
      return new Timing(
          source.readLong(),
          source.readLong(),
          source.readInt(),
          source.readInt(),
          source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeLong(clientId).writeLong(connectionId).writeInt(requestId).writeInt(timeoutMs);
      target.writeLong(orderScopeId);
    }
  }

  /** Appends the attempts of a batch's records, in their order, to its PRODUCE body. */
  public static void writeTrailer(ByteBuf target, List<SendAttempt> attempts) {
    int startIndex = target.writerIndex();
    Wire.writeList(target, attempts);
    target.writeInt(target.writerIndex() - startIndex + Integer.BYTES);
  }

  /** Returns the attempts at the end of {@code body}, without moving its indexes. */
  public static List<SendAttempt> readTrailer(ByteBuf body) {
    int size = getTrailerSize(body);
    return Wire.readList(
        body.slice(body.writerIndex() - size, size - Integer.BYTES), SendAttempt::decode);
  }

  /** Returns the readable bytes of {@code body} that precede its trailer. */
  public static ByteBuf sliceBatch(ByteBuf body) {
    return body.slice(body.readerIndex(), body.readableBytes() - getTrailerSize(body));
  }

  private static int getTrailerSize(ByteBuf body) {
    int size =
        body.readableBytes() < Integer.BYTES ? 0 : body.getInt(body.writerIndex() - Integer.BYTES);
    if (size <= Integer.BYTES || size > body.readableBytes()) {
      throw Wire.newMalformedException(
          "trailer size " + size + " is invalid in a body of " + body.readableBytes() + " bytes");
    }
    return size;
  }

  private static SendAttempt decode(ByteBuf source) {
    int flags = source.readUnsignedByte();
    int idKind = flags & ID_KIND_MASK;
    int trackingIndex = flags >> TRACKING_SHIFT & TRACKING_MASK;
    if (flags >= 2 * HAS_IDENTITY || idKind > GENERATED_ID) {
      throw Wire.newMalformedException("attempt flags " + flags + " are invalid");
    }
    return new SendAttempt(
        idKind != NO_ID ? new UUID(source.readLong(), source.readLong()) : null,
        source.readLong(),
        source.readBoolean() ? Timing.decode(source) : null,
        idKind == GENERATED_ID,
        TRACKINGS.get(trackingIndex),
        (flags & HAS_IDENTITY) != 0 ? AttemptIdentity.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    int idKind = callId == null ? NO_ID : hasGeneratedId ? GENERATED_ID : ASSIGNABLE_ID;
    target.writeByte(
        idKind
            | TRACKINGS.indexOf(tracking) << TRACKING_SHIFT
            | (identity == null ? 0 : HAS_IDENTITY));
    if (callId != null) {
      target.writeLong(callId.getMostSignificantBits()).writeLong(callId.getLeastSignificantBits());
    }
    target.writeLong(bornAtMs).writeBoolean(timing != null);
    if (timing != null) {
      timing.encode(target);
    }
    if (identity != null) {
      identity.encode(target);
    }
  }
}
