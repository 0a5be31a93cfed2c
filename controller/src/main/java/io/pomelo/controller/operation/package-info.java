/** Operations of several steps, each of which follows from replicated state. */
@NullMarked
package io.pomelo.controller.operation;

import org.jspecify.annotations.NullMarked;
