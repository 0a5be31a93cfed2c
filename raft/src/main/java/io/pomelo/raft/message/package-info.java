/**
 * The messages between the replicas of a group. docs/formats/replication-protocol.md gives their
 * byte layout.
 */
@NullMarked
package io.pomelo.raft.message;

import org.jspecify.annotations.NullMarked;
