/** The group's queues: which exist, what is visible in them and what has expired. */
@NullMarked
package io.pomelo.broker.queue;

import org.jspecify.annotations.NullMarked;
