/** A disk with limited throughput, for fault injection. */
package io.pomelo.server.throttle;
