/** Verifies the data directory of a stopped node. */
@NullMarked
package io.pomelo.server.verify;

import org.jspecify.annotations.NullMarked;
