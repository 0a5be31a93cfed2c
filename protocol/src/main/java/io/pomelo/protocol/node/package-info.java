/** Requests that a node answers itself, before and after it has joined a cluster. */
@NullMarked
package io.pomelo.protocol.node;

import org.jspecify.annotations.NullMarked;
