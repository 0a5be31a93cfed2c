/** Atomic checkpoints of the state that is derived from the commit log. */
@NullMarked
package io.pomelo.storage.checkpoint;

import org.jspecify.annotations.NullMarked;
