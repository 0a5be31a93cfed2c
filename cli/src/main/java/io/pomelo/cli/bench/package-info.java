/** The commands {@code bench} and {@code demo}. */
@NullMarked
package io.pomelo.cli.bench;

import org.jspecify.annotations.NullMarked;
