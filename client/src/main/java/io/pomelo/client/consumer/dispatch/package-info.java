/** Decides when the handler is called for each buffered message. */
@NullMarked
package io.pomelo.client.consumer.dispatch;

import org.jspecify.annotations.NullMarked;
