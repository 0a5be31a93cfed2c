/**
 * The replicated state of consumer groups: subscriptions, members, queue ownership and progress.
 * Only applied commands change it, so it is equal on all replicas.
 */
@NullMarked
package io.pomelo.broker.consumer.state;

import org.jspecify.annotations.NullMarked;
