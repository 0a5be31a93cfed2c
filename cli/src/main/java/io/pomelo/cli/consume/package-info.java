/** The {@code consume} command. */
@NullMarked
package io.pomelo.cli.consume;

import org.jspecify.annotations.NullMarked;
