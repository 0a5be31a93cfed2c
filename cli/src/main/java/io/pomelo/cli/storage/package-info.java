/** Commands for the data directory of a stopped node. */
@NullMarked
package io.pomelo.cli.storage;

import org.jspecify.annotations.NullMarked;
