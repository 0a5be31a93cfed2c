package io.pomelo.storage.staging;

/**
 * A page in the staging file.
 *
 * @param secondMs the start of the due second of its records
 * @param highestPosition the highest log position among its records
 * @param length the bytes that its records occupy
 * @param checksum the CRC32C of those bytes
 */
record Slot(
    int index, long secondMs, long highestPosition, int length, int recordCount, int checksum) {}
