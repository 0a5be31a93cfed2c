package io.pomelo.bench.checker;

/** Observes the deliveries of one message, without redeliveries. */
@FunctionalInterface
public interface DeliveryListener {
  /** Called at most once for each consumer group, on the handler's thread. */
  void onFirstDelivery(int groupIndex);
}
