/**
 * Local copies of the bodies of delayed messages, grouped by due second, so that delivering a timer
 * needs no disk read. The log remains the only durable copy, and any copy here may be dropped.
 */
@NullMarked
package io.pomelo.storage.staging;

import org.jspecify.annotations.NullMarked;
