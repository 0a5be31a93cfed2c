/**
 * Relates, in apply, the attempts of RocketMQ clients' send calls, which reach a broker group
 * through different nodes.
 */
@NullMarked
package io.pomelo.broker.producer.attempt;

import org.jspecify.annotations.NullMarked;
