/**
 * Workload definitions and their YAML files. The keys are documented in
 * docs/contributors/benchmarks.md.
 */
@NullMarked
package io.pomelo.bench.workload;

import org.jspecify.annotations.NullMarked;
