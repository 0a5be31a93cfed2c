package io.pomelo.storage.checkpoint;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.regex.Pattern;

/** The first {@code length} bytes of a file, whose path is relative to the state directory. */
public record CheckpointFile(String relativePath, long length) implements Encodable {
  /** Names that start with a letter or digit, so that none is "." or "..". */
  private static final Pattern PATH_PATTERN = Pattern.compile("\\w[\\w.-]*+(?:/\\w[\\w.-]*+)*+");

  public CheckpointFile {
    if (!PATH_PATTERN.matcher(relativePath).matches()) {
      throw Wire.newMalformedException(
          "snapshot file '" + relativePath + "' is not below the state directory");
    }
    if (length < 0) {
      throw Wire.newMalformedException(
          "length " + length + " of snapshot file '" + relativePath + "' is negative");
    }
  }

  public static CheckpointFile decode(ByteBuf source) {
    return new CheckpointFile(Wire.readString(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, relativePath);
    Wire.writeVarLong(target, length);
  }
}
