/** The leader's passes that find and propose what expires. */
@NullMarked
package io.pomelo.broker.retention.expiry;

import org.jspecify.annotations.NullMarked;
