/** The broker's side of consumers: replicated group state, and delivery from every replica. */
@NullMarked
package io.pomelo.broker.consumer;

import org.jspecify.annotations.NullMarked;
