/**
 * Raft consensus over the commit log. {@link io.pomelo.raft.Replica} is the entry point, and
 * docs/formats/replication-protocol.md describes the protocol.
 */
@NullMarked
package io.pomelo.raft;

import org.jspecify.annotations.NullMarked;
