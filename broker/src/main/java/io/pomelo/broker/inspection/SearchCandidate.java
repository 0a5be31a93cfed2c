package io.pomelo.broker.inspection;

import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.MessageState;

/**
 * A reference that matches a search. Whether its time matches is known once its record is read.
 *
 * @param cursor continues the search at this reference
 */
record SearchCandidate(
    Cursor cursor,
    MessageState state,
    long position,
    int size,
    int checksum,
    long offset,
    long transactionPosition) {}
