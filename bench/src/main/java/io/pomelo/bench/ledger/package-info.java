/** A file-backed stand-in for the database in which a producer decides its transactions. */
@NullMarked
package io.pomelo.bench.ledger;

import org.jspecify.annotations.NullMarked;
