/**
 * The sealed queues that releases before 0.4 created. This package applies their commands, answers
 * those releases' clients and nodes, and withholds a successor from a subscription that has not
 * finished its predecessors.
 */
package io.pomelo.broker.migration;
