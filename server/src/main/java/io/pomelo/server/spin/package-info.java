/** Bounded polling before a thread blocks, for event loops and thread pools. */
@NullMarked
package io.pomelo.server.spin;

import org.jspecify.annotations.NullMarked;
