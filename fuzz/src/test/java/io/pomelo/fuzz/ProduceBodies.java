package io.pomelo.fuzz;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.producer.ProduceBatch;
import io.pomelo.protocol.record.MessageRecord;

/** Lets mutated PRODUCE bodies pass the checks that a fuzzer cannot solve. */
final class ProduceBodies {
  private static final int TAG_LENGTH_OFFSET = 13;
  private static final int KEY_LENGTH_OFFSET = 14;
  private static final int KEY_HASH_OFFSET = 16;
  private static final int TAG_HASH_OFFSET = 40;

  private ProduceBodies() {}

  /** Recomputes the records' hashes and checksums, and returns whether a node admits the body. */
  static boolean repairAndValidate(ByteBuf body) {
    for (int index = ProduceBatch.HEADER_SIZE;
        ChecksumLayout.RECORD.isComplete(body, index);
        index += MessageRecord.getSize(body, index)) {
      int keyIndex = index + MessageRecord.HEADER_SIZE;
      int keyLength = body.getUnsignedShort(index + KEY_LENGTH_OFFSET);
      int tagLength = body.getUnsignedByte(index + TAG_LENGTH_OFFSET);
      if (MessageRecord.HEADER_SIZE + keyLength + tagLength <= MessageRecord.getSize(body, index)) {
        body.setLong(index + KEY_HASH_OFFSET, KeyHash.hashKey(body, keyIndex, keyLength));
        body.setInt(
            index + TAG_HASH_OFFSET, KeyHash.hashTag(body, keyIndex + keyLength, tagLength));
      }
      ChecksumLayout.RECORD.repairChecksum(body, index);
    }
    return isValid(FrameType.PRODUCE, body);
  }

  static boolean isValid(FrameType type, ByteBuf body) {
    try {
      ProduceBatch.validateFrame(type, body);
      return true;
    } catch (PomeloException e) {
      return false;
    }
  }
}
