/** Keeps each group's newest commit outside its data volumes, so that a rollback is noticed. */
@NullMarked
package io.pomelo.server.witness;

import org.jspecify.annotations.NullMarked;
