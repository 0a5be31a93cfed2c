/** Detects a data directory that was restored or rolled back. */
@NullMarked
package io.pomelo.raft.rollback;

import org.jspecify.annotations.NullMarked;
