package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.record.GlobalRecordId;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a stored record, and of the transaction that starts with it. Its text form is
 * {@code CLUSTER-GROUP-POSITION}.
 *
 * @param clusterPrefix the first 32 bits of the cluster id, so that another cluster refuses the id
 * @param position the record id in group {@code groupId}, which has stored it first
 */
public record MessageId(int clusterPrefix, int groupId, long position) {
  private static final Pattern TEXT_FORM =
      Pattern.compile("(\\p{XDigit}{8})-(\\d{1,9})-(\\d{1,18})");

  public MessageId(UUID clusterId, int groupId, long position) {
    this(getPrefix(clusterId), groupId, position);
  }

  public MessageId(UUID clusterId, GlobalRecordId id) {
    this(clusterId, id.groupId(), id.recordId());
  }

  /** Returns the id whose text form is {@code text}, or null if it is malformed. */
  public static @Nullable MessageId tryParse(String text) {
    Matcher matcher = TEXT_FORM.matcher(text);
    return matcher.matches()
        ? new MessageId(
            HexFormat.fromHexDigits(matcher.group(1)),
            Integer.parseInt(matcher.group(2)),
            Long.parseLong(matcher.group(3)))
        : null;
  }

  /** Returns whether the id names a group of the cluster that {@code metadata} describes. */
  public boolean belongsTo(ClusterMetadata metadata) {
    return isOfCluster(metadata) && metadata.getTopology().findGroup(groupId) != null;
  }

  public boolean isOfCluster(ClusterMetadata metadata) {
    return clusterPrefix == getPrefix(metadata.getClusterId());
  }

  /** Returns the id that the record's sender has received, given the stored record's id. */
  public MessageId toOriginalId(ByteBuf record, int index) {
    GlobalRecordId id = GlobalRecordId.ofRecord(record, index, groupId, position);
    return new MessageId(clusterPrefix, id.groupId(), id.recordId());
  }

  /** Returns the id of the record that starts {@code byteCount} bytes later. */
  public MessageId addOffset(int byteCount) {
    return new MessageId(clusterPrefix, groupId, position + byteCount);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(clusterPrefix) + "-" + groupId + "-" + position;
  }

  private static int getPrefix(UUID clusterId) {
    return (int) (clusterId.getMostSignificantBits() >>> Integer.SIZE);
  }
}
