/**
 * Requests that inspect messages, timers and subscriptions, and repair a subscription's progress. A
 * broker group's leader serves them. Each does a bounded amount of work, and the leader keeps no
 * state between the pages of a result.
 */
@NullMarked
package io.pomelo.protocol.inspection;

import org.jspecify.annotations.NullMarked;
