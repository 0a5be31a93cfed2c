package io.pomelo.client.consumer.queue;

/** The membership that reports the progress of an ended assignment under a key lease. */
public interface KeyLeaseHolder {
  /** Stands for the target of a move until it has announced the key lease. */
  KeyLeaseHolder PENDING =
      new KeyLeaseHolder() {
        @Override
        public boolean hasEnded() {
          return false;
        }

        @Override
        public boolean hasLease() {
          return false;
        }
      };

  boolean hasEnded();

  /** Without its lease, the membership may have ended although {@link #hasEnded} returns false. */
  boolean hasLease();
}
