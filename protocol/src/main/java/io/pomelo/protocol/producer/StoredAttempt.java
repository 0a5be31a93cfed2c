package io.pomelo.protocol.producer;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.producer.ProduceResponse.Rejection;

/**
 * The result of the attempt that has stored a send call's message. Its other attempts get it too.
 */
public record StoredAttempt(long recordId, long deliverAtMs) {
  /** Decodes a rejection with the code ALREADY_STORED. */
  public static StoredAttempt fromRejection(Rejection rejection) {
    String[] fields = rejection.message().split(" ", 2);
    return new StoredAttempt(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  public Rejection toRejection(int recordIndex) {
    return new Rejection(recordIndex, ErrorCode.ALREADY_STORED, recordId + " " + deliverAtMs);
  }
}
