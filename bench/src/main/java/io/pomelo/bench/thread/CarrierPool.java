package io.pomelo.bench.thread;

import java.util.ArrayList;
import java.util.List;

/** A bounded number of carriers with coarse ticks, started on demand. Thread-safe. */
public final class CarrierPool implements AutoCloseable {
  private final String name;
  private final int maxCarrierCount;
  private final List<Carrier> carriers = new ArrayList<>();
  private int nextIndex;

  public CarrierPool(String name, int maxCarrierCount) {
    this.name = name;
    this.maxCarrierCount = maxCarrierCount;
  }

  /** Returns the carriers in round-robin order. */
  public synchronized Carrier selectCarrier() {
    if (nextIndex == carriers.size()) {
      carriers.add(new Carrier(name, Carrier.COARSE_TICK));
    }
    Carrier carrier = carriers.get(nextIndex);
    nextIndex = (nextIndex + 1) % maxCarrierCount;
    return carrier;
  }

  @Override
  public synchronized void close() {
    carriers.forEach(Carrier::close);
  }
}
