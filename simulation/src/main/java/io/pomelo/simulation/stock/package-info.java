/**
 * Runs the connectors' send, recall and transaction rules on every node, with models of RocketMQ's
 * producers.
 */
@NullMarked
package io.pomelo.simulation.stock;

import org.jspecify.annotations.NullMarked;
