package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import java.util.function.Function;

/**
 * One group's part of a listing or count of all broker groups.
 *
 * @param metadataVersion as {@link FindMessagesRequest#metadataVersion}. It follows {@code query},
 *     and a broker of release 0.4.0 ignores it
 */
public record VersionedQuery<T extends Encodable>(T query, long metadataVersion) {
  public static <T extends Encodable> Function<ByteBuf, VersionedQuery<T>> createDecoder(
      Function<ByteBuf, T> queryDecoder) {
    return source ->
        new VersionedQuery<>(
            queryDecoder.apply(source),
            source.isReadable() ? source.readLong() : FindMessagesRequest.ANY_VERSION);
  }

  /** Returns {@code query}, which must encode all its optional fields, and then the version. */
  public static Encodable appendVersion(Encodable query, long metadataVersion) {
    return target -> {
      query.encode(target);
      target.writeLong(metadataVersion);
    };
  }
}
