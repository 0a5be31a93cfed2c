/** Frames, connections and request dispatch of the Remoting protocol. */
@NullMarked
package io.pomelo.rocketmq.remoting;

import org.jspecify.annotations.NullMarked;
