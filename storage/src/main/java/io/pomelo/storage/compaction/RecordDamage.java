package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.log.ReadCallback;
import io.pomelo.storage.log.ReferenceChecksum;
import io.pomelo.storage.repair.Damage;
import io.pomelo.storage.repair.DataCopy;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * A batch of records that compaction cannot read. Each is taken from the first copy in which it is
 * intact and matches its reference. There is one attempt only, because the next pass may find that
 * fewer records are live.
 */
final class RecordDamage implements Damage {
  private final PositionMap records;
  private final int[] checksums;
  private final CorruptionException cause;
  private final ReadCallback resultCallback;
  private final ByteBuf content;
  private final BitSet intactIndexes = new BitSet();
  private boolean isPending = true;

  RecordDamage(ReferenceSet.Batch batch, CorruptionException cause, ReadCallback resultCallback) {
    records = batch.records();
    checksums = batch.checksums();
    this.cause = cause;
    this.resultCallback = resultCallback;
    content = Unpooled.wrappedBuffer(new byte[(int) records.getTotalBytes()]);
  }

  @Override
  public CorruptionException getCause() {
    return cause;
  }

  @Override
  public boolean isPending() {
    return isPending;
  }

  @Override
  public void encodeRequest(ByteBuf target) {
    records.encode(target);
  }

  @Override
  public void acceptCopy(DataCopy copy, Consumer<Boolean> callback) {
    if (copy.content().readableBytes() == content.readableBytes()) {
      for (int i = 0; i < records.getCount(); i++) {
        int offset = (int) records.getOffset(i);
        if (ReferenceChecksum.matchesRecord(
            checksums[i], copy.content(), offset, records.getSize(i))) {
          content.setBytes(offset, copy.content(), offset, records.getSize(i));
          intactIndexes.set(i);
        }
      }
    }
    isPending = intactIndexes.cardinality() < records.getCount();
    if (!isPending) {
      resultCallback.onRead(content);
    }
    callback.accept(!isPending);
  }

  @Override
  public void onAttemptFailed() {
    isPending = false;
    resultCallback.onFailure(
        new IOException(cause.getMessage() + ", and no peer has supplied it", cause));
  }
}
