package io.pomelo.broker.consumer.delivery;

import org.jspecify.annotations.Nullable;

/**
 * The oldest unsent message of some cursors.
 *
 * @param isDeferred whether it is known to have been published after it was stored, as a timer is
 */
record BacklogHead(long visiblePosition, boolean isDeferred) {
  static @Nullable BacklogHead selectOlder(
      @Nullable BacklogHead left, @Nullable BacklogHead right) {
    return left == null || (right != null && right.visiblePosition < left.visiblePosition)
        ? right
        : left;
  }
}
