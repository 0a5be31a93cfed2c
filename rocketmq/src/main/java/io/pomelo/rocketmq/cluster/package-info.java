/** Serves routes, and reports the hosts of connected clients. */
@NullMarked
package io.pomelo.rocketmq.cluster;

import org.jspecify.annotations.NullMarked;
