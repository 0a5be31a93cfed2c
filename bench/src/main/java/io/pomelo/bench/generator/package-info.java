/** The open-loop load generator. {@link io.pomelo.bench.generator.BenchRun} is its entry point. */
@NullMarked
package io.pomelo.bench.generator;

import org.jspecify.annotations.NullMarked;
