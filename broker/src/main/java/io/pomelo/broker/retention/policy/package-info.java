/** Derives decisions about disk space from measurements. It has no I/O, clock or broker state. */
@NullMarked
package io.pomelo.broker.retention.policy;

import org.jspecify.annotations.NullMarked;
