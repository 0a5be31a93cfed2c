package io.pomelo.storage.file;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.record.MessageRecord;

/** Creates the worst content that a lost write can leave in a block with records. */
public final class StaleBlocks {
  private StaleBlocks() {}

  /**
   * Replaces each record that lies within {@code block} by an intact one with another body, and
   * returns whether there was any.
   */
  public static boolean replaceRecords(ByteBuf block) {
    boolean hasRecord = false;
    int index = 0;
    while (index + MessageRecord.HEADER_SIZE <= block.capacity()) {
      int size = MessageRecord.getSize(block, index);
      if (size <= block.capacity() - index
          && MessageRecord.isIntact(block, index, size)
          && MessageRecord.getBodyLength(block, index) > 0) {
        int bodyIndex = MessageRecord.getBodyIndex(block, index);
        block.setByte(bodyIndex, block.getByte(bodyIndex) + 1);
        // This updates the checksum.
        MessageRecord.setQueueId(block, index, MessageRecord.getQueueId(block, index));
        hasRecord = true;
        index += size;
      } else {
        index++;
      }
    }
    return hasRecord;
  }
}
