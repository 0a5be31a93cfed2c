/**
 * An online shop's order, payment and stock services, each with its own SQL database. Start with
 * {@link io.pomelo.examples.OrderService}. The tables are in {@code schema.sql}.
 */
@NullMarked
package io.pomelo.examples;

import org.jspecify.annotations.NullMarked;
