/** Messages that move a shard between broker groups, and that find the records that have moved. */
@NullMarked
package io.pomelo.protocol.move;

import org.jspecify.annotations.NullMarked;
