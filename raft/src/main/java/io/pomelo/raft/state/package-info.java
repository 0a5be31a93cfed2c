/** The state that outlives a role. Each other part receives only the objects that it uses. */
@NullMarked
package io.pomelo.raft.state;

import org.jspecify.annotations.NullMarked;
