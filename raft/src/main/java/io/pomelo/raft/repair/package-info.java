/** Finds damaged files, and repairs them from peers. */
@NullMarked
package io.pomelo.raft.repair;

import org.jspecify.annotations.NullMarked;
