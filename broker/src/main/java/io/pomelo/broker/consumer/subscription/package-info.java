/** Makes a subscription, and its start, the same in all broker groups of its topic. */
@NullMarked
package io.pomelo.broker.consumer.subscription;

import org.jspecify.annotations.NullMarked;
