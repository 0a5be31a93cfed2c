package io.pomelo.broker.retention;

import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;

/** A computation over index entries, divided into steps of constant cost. */
interface IndexWalk {
  ScanStatus runStep() throws IOException;
}
