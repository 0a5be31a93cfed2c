package io.pomelo.protocol.producer;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.producer.ProduceResponse.Rejection;

/**
 * The result of the attempt that has stored a send call's message. Its other attempts get it too.
 *
 * @param groupId the group that has issued {@code recordId}, or {@link #SAME_GROUP}
 */
public record StoredAttempt(long recordId, long deliverAtMs, int groupId) {
  /** Stands for the group that answers. Release 0.3.0 knows no other. */
  public static final int SAME_GROUP = -1;

  public StoredAttempt(long recordId, long deliverAtMs) {
    this(recordId, deliverAtMs, SAME_GROUP);
  }

  /** Decodes a rejection with the code ALREADY_STORED. */
  public static StoredAttempt fromRejection(Rejection rejection) {
    String[] fields = rejection.message().split(" ", 3);
    return new StoredAttempt(
        Long.parseLong(fields[0]),
        Long.parseLong(fields[1]),
        fields.length > 2 ? Integer.parseInt(fields[2]) : SAME_GROUP);
  }

  public Rejection toRejection(int recordIndex) {
    return new Rejection(
        recordIndex,
        ErrorCode.ALREADY_STORED,
        recordId + " " + deliverAtMs + (groupId == SAME_GROUP ? "" : " " + groupId));
  }
}
