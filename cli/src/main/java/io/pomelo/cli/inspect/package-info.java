/** The commands that show why a message is stuck, and release it. */
@NullMarked
package io.pomelo.cli.inspect;

import org.jspecify.annotations.NullMarked;
