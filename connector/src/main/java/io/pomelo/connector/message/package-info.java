/** Converts between RocketMQ's message formats and native records. */
@NullMarked
package io.pomelo.connector.message;

import org.jspecify.annotations.NullMarked;
