/** Places queues on broker groups, and allocates their ids. */
@NullMarked
package io.pomelo.controller.placement;

import org.jspecify.annotations.NullMarked;
