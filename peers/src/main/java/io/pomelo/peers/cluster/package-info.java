/** The server processes of a local peer cluster. */
@NullMarked
package io.pomelo.peers.cluster;

import org.jspecify.annotations.NullMarked;
