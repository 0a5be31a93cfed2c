/** Decides how many sends the leader admits, and whose. */
@NullMarked
package io.pomelo.broker.admission;

import org.jspecify.annotations.NullMarked;
