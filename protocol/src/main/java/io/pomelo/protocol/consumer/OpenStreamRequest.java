package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * OPEN_STREAM: opens a delivery stream without queues. The response is empty, REPLICA_UNAVAILABLE
 * or UNKNOWN_MEMBER; updates may be pipelined behind the request. A replica that has not yet
 * applied the join or an assignment accepts it, and delivers once it has.
 *
 * <p>A membership has at most one stream on a replica: a new one closes the previous one. A stream
 * ends with its connection. Choosing follower number {@code membershipId % followerCount} spreads
 * members evenly.
 *
 * @param streamId chosen by the client, and never reused on the connection
 * @param membershipId {@link FetchRequest#NO_MEMBERSHIP} opens a reader's stream, which may add any
 *     queue without an assignment. A replica has few of them, and refuses more with OVERLOADED.
 * @param creditBytes the initial credit. Each delivered record costs its size, whether or not the
 *     client uses it. The broker sends while the credit is positive, so it may overdraw by one
 *     record, and by the disk reads in flight: at most four, each of 512 KiB plus one record.
 */
public record OpenStreamRequest(int streamId, long membershipId, int creditBytes)
    implements Encodable {
  /** The longest interval between DELIVER frames on a healthy stream, with or without credit. */
  public static final int KEEP_ALIVE_INTERVAL_MS = 200;

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(streamId).writeLong(membershipId);
    Wire.writeVarInt(target, creditBytes);
  }

  public static OpenStreamRequest decode(ByteBuf source) {
    return new OpenStreamRequest(source.readInt(), source.readLong(), Wire.readVarInt(source));
  }
}
