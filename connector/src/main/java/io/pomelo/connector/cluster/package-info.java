/** Presents broker groups as RocketMQ brokers, and reaches them through the native protocol. */
@NullMarked
package io.pomelo.connector.cluster;

import org.jspecify.annotations.NullMarked;
