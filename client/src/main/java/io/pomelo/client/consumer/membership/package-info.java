/** A consumer's membership in its consumer group: lease, assignments and progress commits. */
@NullMarked
package io.pomelo.client.consumer.membership;

import org.jspecify.annotations.NullMarked;
