/** The encoding of a message, which is the same on the wire and in the commit log. */
@NullMarked
package io.pomelo.protocol.record;

import org.jspecify.annotations.NullMarked;
