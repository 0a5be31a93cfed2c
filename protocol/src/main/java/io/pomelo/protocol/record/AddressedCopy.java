package io.pomelo.protocol.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.KeyHash;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a message that is appended to the queue of its key for one consumer group. It has
 * {@link #TAG}, which lets a broker find it by the tag hash of its reference, and the property
 * {@link #ADDRESSEE}. The group receives it whatever its filter, and everyone else receives a gap.
 */
public final class AddressedCopy {
  public static final String TAG = "%ADDRESSED%";
  public static final int TAG_HASH = KeyHash.hashTag(TAG.getBytes(UTF_8));
  public static final String ADDRESSEE = "pomelo.origin.addressee";
  public static final String ORIGINAL_TAG = "pomelo.origin.tag";

  private AddressedCopy() {}

  /** Returns the consumer group of the record at {@code index}, or null for an ordinary record. */
  public static @Nullable String findAddressee(ByteBuf buffer, int index) {
    return MessageRecord.getTagHash(buffer, index) == TAG_HASH
        ? findAddressee(
            MessageRecord.getTag(buffer, index), MessageRecord.getProperties(buffer, index))
        : null;
  }

  public static @Nullable String findAddressee(String tag, Map<String, String> properties) {
    return tag.equals(TAG) ? properties.get(ADDRESSEE) : null;
  }

  /** Returns the tag that a handler sees for a stored message. */
  public static String getOriginalTag(String tag, Map<String, String> properties) {
    return findAddressee(tag, properties) == null ? tag : properties.getOrDefault(ORIGINAL_TAG, "");
  }
}
