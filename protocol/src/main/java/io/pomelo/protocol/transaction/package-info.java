/**
 * Messages that decide, check and list transactions. Within a broker group, a transaction is
 * identified by the log position of its first record.
 */
@NullMarked
package io.pomelo.protocol.transaction;

import org.jspecify.annotations.NullMarked;
