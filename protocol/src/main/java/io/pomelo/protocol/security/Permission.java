package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * A privilege on the topics or groups that match {@code pattern}.
 *
 * @param pattern a name, or a prefix followed by {@code *}; just {@code *} if cluster-wide
 */
public record Permission(Privilege privilege, String pattern) implements Encodable {
  /** The limit for one credential. */
  public static final int MAX_COUNT = 256;

  public static final Permission MONITOR = new Permission(Privilege.MONITOR, NamePatterns.WILDCARD);
  public static final Permission ADMIN = new Permission(Privilege.ADMIN, NamePatterns.WILDCARD);

  public Permission {
    if (!pattern.equals(NamePatterns.WILDCARD)) {
      if (privilege.isClusterWide() || !pattern.matches("[\\w.%|-]{1,160}\\*?")) {
        throw new PomeloException(
            ErrorCode.INVALID_ARGUMENT,
            "pattern '%s' of permission %s must be %s"
                .formatted(
                    pattern,
                    privilege.getLabel(),
                    privilege.isClusterWide() ? "*" : "a name, or a prefix followed by *"));
      }
    }
  }

  public static Permission decode(ByteBuf source) {
    return new Permission(
        Wire.readEnum(source, List.of(Privilege.values())), Wire.readString(source));
  }

  static List<Permission> decodeList(ByteBuf source) {
    return Wire.readList(source, MAX_COUNT, Permission::decode);
  }

  @Override
  @SuppressWarnings("EnumOrdinal")
  public void encode(ByteBuf target) {
    Wire.writeString(target.writeByte(privilege.ordinal()), pattern);
  }

  static String formatText(Privilege privilege, String name) {
    return privilege.isClusterWide() ? privilege.getLabel() : privilege.getLabel() + "=" + name;
  }

  @Override
  public String toString() {
    return formatText(privilege, pattern);
  }
}
