/** Messages of idempotent producer sessions. */
@NullMarked
package io.pomelo.protocol.producer;

import org.jspecify.annotations.NullMarked;
