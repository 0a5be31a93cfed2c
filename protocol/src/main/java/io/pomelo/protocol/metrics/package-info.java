/** The metrics that a node reports, independent of any monitoring system. */
@NullMarked
package io.pomelo.protocol.metrics;

import org.jspecify.annotations.NullMarked;
