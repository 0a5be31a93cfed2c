/** Replicates the memory budgets from which the limits of replicated state follow. */
@NullMarked
package io.pomelo.broker.memory;

import org.jspecify.annotations.NullMarked;
