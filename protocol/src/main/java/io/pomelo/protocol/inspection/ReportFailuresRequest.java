package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * REPORT_FAILURES: replaces what the leader knows about a member's blocked keys. A member sends one
 * every {@link #INTERVAL_MS} while it has any, and an empty one afterward. The response is a {@link
 * ReportFailuresResponse}.
 */
public record ReportFailuresRequest(long membershipId, List<TopicFailures> topics)
    implements Encodable {
  public static final int INTERVAL_MS = 500;

  /** The limit on the messages of all topics together. */
  public static final int MAX_MESSAGES = 256;

  public ReportFailuresRequest {
    Limits.checkLimit(
        "report size",
        topics.stream().mapToLong(topic -> topic.messages().size()).sum(),
        MAX_MESSAGES,
        "messages");
  }

  public static ReportFailuresRequest decode(ByteBuf source) {
    return new ReportFailuresRequest(
        source.readLong(),
        Wire.readList(source, Limits.MAX_SUBSCRIBED_TOPICS, TopicFailures::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(membershipId);
    Wire.writeList(target, topics);
  }
}
