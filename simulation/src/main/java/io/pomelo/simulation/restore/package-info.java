/** Restores a whole cluster from a backup, under clients that keep running. */
@NullMarked
package io.pomelo.simulation.restore;

import org.jspecify.annotations.NullMarked;
