/**
 * Consumer messages. A consumer has an independent membership in each broker group that holds a
 * queue of its topics. JOIN_GROUP, HEARTBEAT, COMMIT_PROGRESS and LEAVE_GROUP go to that group's
 * leader and are idempotent, so each is repeated after a redirect or a lost response. A membership
 * belongs to no connection and survives leader changes. Streams, FETCH and DESCRIBE_QUEUES are
 * served by any replica.
 */
@NullMarked
package io.pomelo.protocol.consumer;

import org.jspecify.annotations.NullMarked;
