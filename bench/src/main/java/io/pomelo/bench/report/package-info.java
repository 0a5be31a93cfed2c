/** Measurements, the report that is built from them, and the within-limits verdict. */
@NullMarked
package io.pomelo.bench.report;

import org.jspecify.annotations.NullMarked;
