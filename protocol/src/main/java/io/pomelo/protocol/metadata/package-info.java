/** Versioned cluster metadata (nodes, groups, topics, queue placement) and its wire messages. */
@NullMarked
package io.pomelo.protocol.metadata;

import org.jspecify.annotations.NullMarked;
