/** Cancellation of delayed messages. */
@NullMarked
package io.pomelo.protocol.timer;

import org.jspecify.annotations.NullMarked;
