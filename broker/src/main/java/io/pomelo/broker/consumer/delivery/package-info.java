/**
 * Sends applied records to consumers. Nothing here is replicated. Records in memory are copied into
 * frames on the replica thread; all others are loaded by asynchronous batch reads.
 */
@NullMarked
package io.pomelo.broker.consumer.delivery;

import org.jspecify.annotations.NullMarked;
