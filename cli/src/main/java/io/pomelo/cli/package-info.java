/** The {@code pomelo} command: its entry point, and the options and output that commands share. */
@NullMarked
package io.pomelo.cli;

import org.jspecify.annotations.NullMarked;
