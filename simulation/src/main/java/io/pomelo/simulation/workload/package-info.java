/**
 * Applications that use the client library, and report what they send and receive to the promise
 * checker.
 */
@NullMarked
package io.pomelo.simulation.workload;

import org.jspecify.annotations.NullMarked;
