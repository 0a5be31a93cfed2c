/** The requests by which a queue's owner reads the history that another broker group holds. */
@NullMarked
package io.pomelo.protocol.history;

import org.jspecify.annotations.NullMarked;
