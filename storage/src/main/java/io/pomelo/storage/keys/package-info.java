/** A replica's local index from lookup keys to queue offsets. */
@NullMarked
package io.pomelo.storage.keys;

import org.jspecify.annotations.NullMarked;
