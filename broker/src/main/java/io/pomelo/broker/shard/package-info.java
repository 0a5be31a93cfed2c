/** What a component needs to take part in the move of a shard. */
@NullMarked
package io.pomelo.broker.shard;

import org.jspecify.annotations.NullMarked;
