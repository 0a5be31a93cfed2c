/** The {@code topic}, {@code transaction} and {@code timer} commands. */
@NullMarked
package io.pomelo.cli.admin;

import org.jspecify.annotations.NullMarked;
