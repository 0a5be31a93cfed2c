/** The commit log, which is also the Raft log. The formats are in docs/formats/storage.md. */
@NullMarked
package io.pomelo.storage.log;

import org.jspecify.annotations.NullMarked;
