/** What the message sources of one consumer share. */
@NullMarked
package io.pomelo.client.consumer.context;

import org.jspecify.annotations.NullMarked;
