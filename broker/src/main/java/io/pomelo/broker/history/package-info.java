/** The history of moved queues: reading it across groups, copying it, and releasing it. */
@NullMarked
package io.pomelo.broker.history;

import org.jspecify.annotations.NullMarked;
