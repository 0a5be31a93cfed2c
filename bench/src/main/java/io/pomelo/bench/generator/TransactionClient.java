package io.pomelo.bench.generator;

import io.pomelo.bench.driver.DriverProducer;
import java.util.concurrent.atomic.AtomicBoolean;

/** The client of one transaction; {@code killed} is set just before its process is killed. */
record TransactionClient(DriverProducer producer, AtomicBoolean killed) {
  boolean isKilled() {
    return killed.get();
  }
}
