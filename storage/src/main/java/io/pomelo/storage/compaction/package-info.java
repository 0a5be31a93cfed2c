/** Keeps the live records of a deleted log prefix readable at their log positions. */
@NullMarked
package io.pomelo.storage.compaction;

import org.jspecify.annotations.NullMarked;
