/** Injects seeded faults into a local cluster and its clients while a workload runs. */
@NullMarked
package io.pomelo.bench.chaos;

import org.jspecify.annotations.NullMarked;
