/**
 * Pending timers, kept on disk in one schedule queue per due-time bucket. A schedule queue is the
 * history of its bucket: schedule, cancel and fire events in log order.
 */
@NullMarked
package io.pomelo.storage.schedule;

import org.jspecify.annotations.NullMarked;
