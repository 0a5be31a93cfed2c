/** Traffic whose topics and subscriptions an operator keeps changing. */
@NullMarked
package io.pomelo.simulation.administration;

import org.jspecify.annotations.NullMarked;
