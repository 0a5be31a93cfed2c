/** Half messages, their decisions and checks, and the same-key messages that wait behind them. */
@NullMarked
package io.pomelo.broker.transaction;

import org.jspecify.annotations.NullMarked;
