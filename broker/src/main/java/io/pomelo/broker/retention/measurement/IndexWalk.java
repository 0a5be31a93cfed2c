package io.pomelo.broker.retention.measurement;

import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;

/** A computation over index entries, divided into steps of constant cost. */
public interface IndexWalk {
  ScanStatus runStep() throws IOException;
}
