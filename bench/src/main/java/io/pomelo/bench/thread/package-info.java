/** The scheduling of the generator's virtual threads. */
@NullMarked
package io.pomelo.bench.thread;

import org.jspecify.annotations.NullMarked;
