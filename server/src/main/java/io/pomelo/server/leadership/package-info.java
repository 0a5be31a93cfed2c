/** Decides which node of a group leads it, beyond what elections decide. */
@NullMarked
package io.pomelo.server.leadership;

import org.jspecify.annotations.NullMarked;
