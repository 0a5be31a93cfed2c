/** The operations that the generator needs from a message broker, and their Pomelo driver. */
@NullMarked
package io.pomelo.bench.driver;

import org.jspecify.annotations.NullMarked;
