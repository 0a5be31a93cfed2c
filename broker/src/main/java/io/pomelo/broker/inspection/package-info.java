/** Searches for messages and timers on behalf of operators. It changes no state. */
@NullMarked
package io.pomelo.broker.inspection;

import org.jspecify.annotations.NullMarked;
