/** A streaming checker of the four promises, over what clients sent and received. */
@NullMarked
package io.pomelo.bench.checker;

import org.jspecify.annotations.NullMarked;
