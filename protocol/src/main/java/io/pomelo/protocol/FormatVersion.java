package io.pomelo.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The versions of what the replicas of a group share: commands and their effects, checkpoints and
 * peer messages. A group moves to a version once the upgrade is finalized and all of its members
 * support it, and never back.
 */
public final class FormatVersion {
  /** Release 0.1.0, whose nodes report no version. Every log starts at this version. */
  public static final int V1 = 1;

  /** Release 0.2.0. */
  public static final int V2 = 2;

  /** Release 0.3.0. */
  public static final int V3 = 3;

  /** Release 0.4.0. */
  public static final int V4 = 4;

  public static final int V5 = 5;

  /** The highest version that this build supports. */
  public static final int CURRENT = V5;

  /**
   * The lowest version at which a group serves. Data of an older one is opened and raised, and a
   * node or tool refuses to work with a node that supports only older ones.
   */
  public static final int MIN_SERVING = V3;

  private FormatVersion() {}

  /** Reads a version from the end of a message, which a {@link #V1} sender omits. */
  public static int readOptional(ByteBuf source) {
    return source.isReadable() ? source.readUnsignedByte() : V1;
  }
}
