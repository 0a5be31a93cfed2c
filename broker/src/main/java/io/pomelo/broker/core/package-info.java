/** What every part of the broker shares: injected dependencies, dispatch and lifecycle. */
@NullMarked
package io.pomelo.broker.core;

import org.jspecify.annotations.NullMarked;
