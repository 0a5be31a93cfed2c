/** Accounts the memory of replicated state against limits that all replicas agree on. */
@NullMarked
package io.pomelo.broker.memory;

import org.jspecify.annotations.NullMarked;
