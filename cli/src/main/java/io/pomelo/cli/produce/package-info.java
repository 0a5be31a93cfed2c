/** The {@code produce} command: JSON Lines in, one result per line out. */
@NullMarked
package io.pomelo.cli.produce;

import org.jspecify.annotations.NullMarked;
