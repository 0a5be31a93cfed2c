/** The {@code server} and {@code cluster} commands. */
@NullMarked
package io.pomelo.cli.cluster;

import org.jspecify.annotations.NullMarked;
