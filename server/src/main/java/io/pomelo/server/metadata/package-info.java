/** Copies the controller's metadata into this node's broker group, on the replica thread. */
@NullMarked
package io.pomelo.server.metadata;

import org.jspecify.annotations.NullMarked;
