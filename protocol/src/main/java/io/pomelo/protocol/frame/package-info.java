/** The frame that carries every client request, response and push, and a node's view of one. */
@NullMarked
package io.pomelo.protocol.frame;

import org.jspecify.annotations.NullMarked;
