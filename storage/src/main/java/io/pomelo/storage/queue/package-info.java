/**
 * Append-only queues of fixed-size entries, on which queue indexes and schedule queues are built.
 * The file formats are specified in docs/formats/queue-files.md.
 */
@NullMarked
package io.pomelo.storage.queue;

import org.jspecify.annotations.NullMarked;
