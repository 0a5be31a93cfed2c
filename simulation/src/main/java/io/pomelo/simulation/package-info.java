/**
 * Runs a whole cluster and its clients from one seed, on one thread, in virtual time. See
 * docs/contributors/testing.md.
 */
@NullMarked
package io.pomelo.simulation;

import org.jspecify.annotations.NullMarked;
