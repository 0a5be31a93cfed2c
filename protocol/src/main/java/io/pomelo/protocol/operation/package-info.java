/** The status of the controller's operations, and the steps that it sends to broker groups. */
@NullMarked
package io.pomelo.protocol.operation;

import org.jspecify.annotations.NullMarked;
