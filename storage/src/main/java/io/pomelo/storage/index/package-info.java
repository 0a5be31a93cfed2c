/** The per-queue indexes that map a queue offset to a record in the commit log. */
@NullMarked
package io.pomelo.storage.index;

import org.jspecify.annotations.NullMarked;
