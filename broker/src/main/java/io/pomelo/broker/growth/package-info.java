/**
 * Tells consumers and the controller what remains in sealed queues. It changes no replicated state.
 */
@NullMarked
package io.pomelo.broker.growth;

import org.jspecify.annotations.NullMarked;
