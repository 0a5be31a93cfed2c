/** The leader and follower roles: forming, copying and committing entries. */
@NullMarked
package io.pomelo.raft.replication;

import org.jspecify.annotations.NullMarked;
