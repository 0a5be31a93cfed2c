/** Moves the live state of a shard to another broker group; see journal/shard-moves.md. */
@NullMarked
package io.pomelo.broker.move;

import org.jspecify.annotations.NullMarked;
