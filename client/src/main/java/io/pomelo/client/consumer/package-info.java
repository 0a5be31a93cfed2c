/**
 * The implementation of consumers and readers; not public API.
 *
 * <p>A {@code DefaultConsumer} has one {@code MessageSource} per broker group. Each source feeds a
 * {@code HandlerDispatcher}, which orders messages and passes {@code HandlerTask}s to the
 * consumer's one {@code HandlerPool}. The subpackages depend on each other in this order: {@code
 * options}, {@code origin}, {@code queue}, {@code retry}, {@code pool}, {@code context}, {@code
 * fetch}, {@code dispatch}, {@code source}, then {@code membership} and {@code reader}. All state
 * belongs to the client's event loop unless a class says otherwise.
 */
@NullMarked
package io.pomelo.client.consumer;

import org.jspecify.annotations.NullMarked;
