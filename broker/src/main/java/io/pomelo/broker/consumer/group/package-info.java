/** Serves the requests of consumers and operators about consumer groups. */
@NullMarked
package io.pomelo.broker.consumer.group;

import org.jspecify.annotations.NullMarked;
