/** Transaction decisions, answers to the broker's checks, and the list of open transactions. */
@NullMarked
package io.pomelo.client.transaction;

import org.jspecify.annotations.NullMarked;
