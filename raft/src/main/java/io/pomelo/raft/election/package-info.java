/** Campaigns, votes and leadership transfers. */
@NullMarked
package io.pomelo.raft.election;

import org.jspecify.annotations.NullMarked;
