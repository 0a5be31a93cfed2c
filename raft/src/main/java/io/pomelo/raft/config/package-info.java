/** What a replica's owner supplies: identity, members, limits and the environment. */
@NullMarked
package io.pomelo.raft.config;

import org.jspecify.annotations.NullMarked;
