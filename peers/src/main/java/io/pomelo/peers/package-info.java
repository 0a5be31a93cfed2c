/** The commands of {@code bin/peers}, which measures other brokers with Pomelo's generator. */
@NullMarked
package io.pomelo.peers;

import org.jspecify.annotations.NullMarked;
