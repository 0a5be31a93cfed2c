package io.pomelo.raft.export;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.storage.checkpoint.CheckpointFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * One response to DESCRIBE_CHECKPOINT.
 *
 * @param content has as many of the files as fit in a frame
 */
public record CheckpointPage(CheckpointDescription content, boolean hasMoreFiles)
    implements Encodable {
  /** Requests the page that begins with the file at {@code firstIndex}. */
  @FunctionalInterface
  public interface Source {
    CheckpointPage fetchPage(int firstIndex) throws IOException;
  }

  public static CheckpointPage decode(ByteBuf source) {
    return new CheckpointPage(CheckpointDescription.decode(source), source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    content.encode(target);
    target.writeBoolean(hasMoreFiles);
  }

  /** Joins the pages of one checkpoint. */
  public static CheckpointDescription fetchDescription(Source source) throws IOException {
    CheckpointPage page = source.fetchPage(0);
    CheckpointDescription first = page.content();
    List<CheckpointFile> files = new ArrayList<>(first.files());
    while (page.hasMoreFiles()) {
      page = source.fetchPage(files.size());
      if (page.content().stateId() != first.stateId()
          || page.content().number() != first.number()) {
        throw new IOException(
            "checkpoint " + first.number() + " was replaced while its files were listed");
      }
      files.addAll(page.content().files());
    }
    return new CheckpointDescription(
        first.stateId(), first.number(), first.retainedPosition(), files);
  }
}
