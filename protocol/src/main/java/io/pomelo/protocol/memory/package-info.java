/** The memory limits of replicated state, and the requests between nodes that maintain them. */
@NullMarked
package io.pomelo.protocol.memory;

import org.jspecify.annotations.NullMarked;
