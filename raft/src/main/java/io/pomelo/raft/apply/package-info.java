/** Loads the state machine, feeds it committed entries and checkpoints it. */
@NullMarked
package io.pomelo.raft.apply;

import org.jspecify.annotations.NullMarked;
