/** Sends, recalls, transactions and retries of stock clients. */
@NullMarked
package io.pomelo.connector.producer;

import org.jspecify.annotations.NullMarked;
