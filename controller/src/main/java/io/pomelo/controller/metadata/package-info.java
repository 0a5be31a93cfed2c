/** The controller's replicated state, its changes and their watchers. */
@NullMarked
package io.pomelo.controller.metadata;

import org.jspecify.annotations.NullMarked;
