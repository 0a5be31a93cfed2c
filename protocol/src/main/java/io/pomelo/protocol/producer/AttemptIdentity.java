package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * Relates an attempt to store a timer to the other attempts that can belong to its send call.
 *
 * @param fingerprint equal in all attempts of a call. Other calls can have it too, since clients
 *     reuse message ids
 * @param senderId names the sending process, whichever node it uses
 * @param requestId increases with each request of the sender and wraps around, or is always 0
 */
public record AttemptIdentity(UUID fingerprint, long senderId, int requestId) implements Encodable {
  public static AttemptIdentity decode(ByteBuf source) {
    return new AttemptIdentity(Wire.readUuid(source), source.readLong(), source.readInt());
  }

  /** Returns whether this attempt can be {@code other}, or an earlier attempt of its call. */
  public boolean mayPrecede(AttemptIdentity other) {
    return fingerprint.equals(other.fingerprint) && requestId - other.requestId <= 0;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, fingerprint);
    target.writeLong(senderId).writeInt(requestId);
  }
}
