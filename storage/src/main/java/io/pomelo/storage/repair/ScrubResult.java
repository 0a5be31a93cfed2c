package io.pomelo.storage.repair;

import io.pomelo.storage.CorruptionException;
import java.util.List;

/**
 * The outcome of one step of a {@link ScrubTarget}.
 *
 * @param nextCursor where the pass continues, or 0 if it is complete
 */
public record ScrubResult(long nextCursor, long byteCount, List<CorruptionException> failures) {
  public static final ScrubResult PASS_COMPLETE = new ScrubResult(0, 0, List.of());

  public boolean isPassComplete() {
    return nextCursor == 0;
  }
}
