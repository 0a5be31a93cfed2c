/** The move from RocketMQ. It uses the stock client for both clusters. */
@NullMarked
package io.pomelo.migration;

import org.jspecify.annotations.NullMarked;
