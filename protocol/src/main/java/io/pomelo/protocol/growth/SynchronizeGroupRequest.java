package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.metadata.WatchMetadataRequest;

/**
 * SYNCHRONIZE_GROUP: the metadata watch of a group's leader, whose known version the group has
 * applied.
 */
public record SynchronizeGroupRequest(WatchMetadataRequest watch, GroupReport report)
    implements Encodable {
  public SynchronizeGroupRequest {
    if (watch.selection() != null) {
      throw new IllegalArgumentException("the watch of a broker group cannot select topics");
    }
  }

  /** Marks a confirmation in a way that earlier releases accept. */
  private static final int CONFIRMATION_TIMEOUT_MS = 1;

  /** Returns a request whose empty response proves that no group has a later version. */
  public static SynchronizeGroupRequest createConfirmation(
      WatchMetadataRequest watch, GroupReport report) {
    return new SynchronizeGroupRequest(
        new WatchMetadataRequest(watch.clusterId(), watch.knownVersion(), CONFIRMATION_TIMEOUT_MS),
        report);
  }

  public boolean requestsConfirmation() {
    return watch.timeoutMs() == CONFIRMATION_TIMEOUT_MS;
  }

  public static SynchronizeGroupRequest decode(ByteBuf source) {
    return new SynchronizeGroupRequest(
        WatchMetadataRequest.decodePrefix(source), GroupReport.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    watch.encode(target);
    report.encode(target);
  }
}
