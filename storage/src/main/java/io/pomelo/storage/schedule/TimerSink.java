package io.pomelo.storage.schedule;

/** Receives the references of timers as they fire. */
@FunctionalInterface
public interface TimerSink {
  void publishMessage(int queueId, long position, int size, int tagHash, int keyHash);
}
