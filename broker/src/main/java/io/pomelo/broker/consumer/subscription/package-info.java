/**
 * What a leader does for the subscriptions in the metadata: it has the controller change them,
 * finds their start offsets, and confirms that it knows all before it expires a message. The
 * classes named {@code Legacy} serve a cluster that has not finished its upgrade from release
 * 0.3.0.
 */
@NullMarked
package io.pomelo.broker.consumer.subscription;

import org.jspecify.annotations.NullMarked;
