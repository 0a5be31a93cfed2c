/** Applies the disk policy to this replica, and refuses sends before the disk fills. */
@NullMarked
package io.pomelo.broker.retention.space;

import org.jspecify.annotations.NullMarked;
