/** Creates, starts, inspects and stops clusters from outside their nodes. See docs/cluster.md. */
@NullMarked
package io.pomelo.server.cluster;

import org.jspecify.annotations.NullMarked;
