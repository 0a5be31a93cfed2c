/** Runs handler calls on a bounded number of workers. */
@NullMarked
package io.pomelo.client.consumer.pool;

import org.jspecify.annotations.NullMarked;
