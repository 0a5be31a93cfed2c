/**
 * The send path. Calling threads encode records into the batches of a {@code SendBuffer}; on the
 * event loop, one {@code ProducerSession} per broker group transmits them and completes the
 * futures.
 */
@NullMarked
package io.pomelo.client.producer;

import org.jspecify.annotations.NullMarked;
