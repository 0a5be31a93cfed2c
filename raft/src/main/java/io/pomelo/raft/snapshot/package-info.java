/** Copies a checkpoint to a replica that the log cannot bring up to date. */
@NullMarked
package io.pomelo.raft.snapshot;

import org.jspecify.annotations.NullMarked;
