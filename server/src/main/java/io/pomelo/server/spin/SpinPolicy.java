package io.pomelo.server.spin;

import java.time.Duration;

/**
 * Decides whether a thread polls before it blocks. It does so only while most recent waits were
 * short enough for a spin to cover them, so the heartbeats of an idle node cause no spinning. One
 * thread uses it at a time.
 */
final class SpinPolicy {
  private static final int MIN_SCORE_TO_SPIN = 8;
  private static final int MAX_SCORE = 32;

  private final long spinNanos;
  private int score;

  SpinPolicy(Duration spinTime) {
    this.spinNanos = spinTime.toNanos();
  }

  /** Returns how long the next wait polls. */
  long getSpinNanos() {
    return score >= MIN_SCORE_TO_SPIN ? spinNanos : 0;
  }

  /** Records how long work took to arrive, whether the thread was polling or blocked. */
  void recordWait(long waitNanos) {
    score = waitNanos <= spinNanos ? Math.min(score + 1, MAX_SCORE) : score / 2;
  }
}
