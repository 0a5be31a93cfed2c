/** Expiry of messages by age and size, and refusal of sends before the disk fills. */
@NullMarked
package io.pomelo.broker.retention;

import org.jspecify.annotations.NullMarked;
