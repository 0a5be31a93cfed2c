package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;

/** Keeps the result of one read. */
public final class RecordingReadCallback implements ReadCallback {
  public byte[] content;
  IOException failure;

  @Override
  public void onRead(ByteBuf buffer) {
    content = ByteBufUtil.getBytes(buffer);
    buffer.release();
  }

  @Override
  public void onFailure(IOException readFailure) {
    failure = readFailure;
  }
}
