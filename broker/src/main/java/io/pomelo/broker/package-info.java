/** The state machine of a broker group; each subpackage is one of its responsibilities. */
@NullMarked
package io.pomelo.broker;

import org.jspecify.annotations.NullMarked;
