/** Schedules and paces this replica's compaction. */
@NullMarked
package io.pomelo.broker.retention.compaction;

import org.jspecify.annotations.NullMarked;
