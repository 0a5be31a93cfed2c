/** The lock and identity of a node's data directory. */
@NullMarked
package io.pomelo.storage.directory;

import org.jspecify.annotations.NullMarked;
