/**
 * Messages that hand sealed queues over to their successors, and that report the progress of
 * growth.
 */
@NullMarked
package io.pomelo.protocol.growth;

import org.jspecify.annotations.NullMarked;
