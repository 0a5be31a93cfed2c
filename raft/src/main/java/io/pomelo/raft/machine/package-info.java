/** The interface between a replica and the state machine that it runs, on the replica thread. */
@NullMarked
package io.pomelo.raft.machine;

import org.jspecify.annotations.NullMarked;
