package io.pomelo.protocol;

import io.netty.buffer.ByteBuf;

/**
 * Key and tag hashes. They are stored in records and decide placement, so they can never change.
 */
public final class KeyHash {
  /** The hash of an empty key. No other key has it. */
  public static final long NO_KEY = 0;

  /** The number of routing hash values. */
  public static final long ROUTING_HASH_COUNT = 1L << 32;

  private static final long FNV_OFFSET_BASIS = 0xcbf29ce484222325L;
  private static final long FNV_PRIME = 0x100000001b3L;

  private KeyHash() {}

  /** Returns 64-bit FNV-1a followed by the MurmurHash3 finalizer, which spreads sequential ids. */
  public static long hashKey(byte[] key) {
    long state = FNV_OFFSET_BASIS;
    for (byte next : key) {
      state = addByte(state, next);
    }
    return finishHash(state, key.length);
  }

  /** Returns the same value as {@link #hashKey(byte[])} for a key inside {@code buffer}. */
  public static long hashKey(ByteBuf buffer, int index, int length) {
    long state = FNV_OFFSET_BASIS;
    for (int i = 0; i < length; i++) {
      state = addByte(state, buffer.getByte(index + i));
    }
    return finishHash(state, length);
  }

  /** Returns the value in [0, {@link #ROUTING_HASH_COUNT}) that selects a key's group and queue. */
  public static long getRoutingHash(long keyHash) {
    return keyHash >>> 32;
  }

  /** Returns the 32-bit hash of a tag, which is 0 for an empty tag. */
  public static int hashTag(byte[] tag) {
    return (int) hashKey(tag);
  }

  public static int hashTag(ByteBuf buffer, int index, int length) {
    return (int) hashKey(buffer, index, length);
  }

  private static long addByte(long state, byte next) {
    return (state ^ (next & 0xFF)) * FNV_PRIME;
  }

  private static long finishHash(long state, int length) {
    if (length == 0) {
      return NO_KEY;
    }
    long hash = (state ^ (state >>> 33)) * 0xff51afd7ed558ccdL;
    hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
    hash ^= hash >>> 33;
    return hash == NO_KEY ? 1 : hash;
  }
}
