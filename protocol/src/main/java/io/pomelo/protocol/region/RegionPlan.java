package io.pomelo.protocol.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.node.BootstrapPlan;
import java.util.List;

/**
 * A cluster's two regions, and which is the primary. Nodes pass it on to each other.
 *
 * @param failoverTerm the first Raft term of the latest failover, or 0
 * @param fenceTerm 0 unless the standby region may hold what it acknowledged and did not ship. The
 *     two regions' logs are then equal only below this term
 * @param sharedPrefixes what each group had in both regions when the fence began, at least
 * @param first the region that founded the cluster
 */
public record RegionPlan(
    RegionVersion version,
    long failoverTerm,
    long fenceTerm,
    List<SharedPrefix> sharedPrefixes,
    Region first,
    Region second)
    implements Encodable {
  /** Stands for the plan of a cluster that has never had a standby. */
  public static final RegionPlan NONE =
      new RegionPlan(RegionVersion.NONE, 0, 0, List.of(), Region.EMPTY, Region.EMPTY);

  /** The start of a group's log, up to an entry's end. It outlasts the removal of the group. */
  public record SharedPrefix(int groupId, long endPosition) implements Encodable {
    static SharedPrefix decode(ByteBuf source) {
      return new SharedPrefix(source.readInt(), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      target.writeInt(groupId).writeLong(endPosition);
    }
  }

  public RegionPlan {
    sharedPrefixes = List.copyOf(sharedPrefixes);
  }

  /** A switchover pauses sends while the standby catches up. */
  public static final long MAX_SWITCHOVER_LAG_MS = 2000;

  public long getEpoch() {
    return version.epoch();
  }

  public boolean isSecondPrimary() {
    return getEpoch() % 2 != 0;
  }

  public Region getRegion(boolean isSecond) {
    return isSecond ? second : first;
  }

  public Region getPrimary() {
    return getRegion(isSecondPrimary());
  }

  public Region getStandby() {
    return getRegion(!isSecondPrimary());
  }

  public boolean hasStandby() {
    return !getStandby().nodes().isEmpty();
  }

  public boolean isStandbyFenced() {
    return fenceTerm != 0;
  }

  /** Returns whether a failover, and not a switchover, began the current epoch. */
  public boolean isFailover() {
    return getEpoch() > 0 && getEpoch() == version.failoverEpoch();
  }

  /** Returns this plan with other standby nodes, at the same version. */
  public RegionPlan withStandby(Region standby) {
    return new RegionPlan(
        version,
        failoverTerm,
        fenceTerm,
        sharedPrefixes,
        isSecondPrimary() ? standby : first,
        isSecondPrimary() ? second : standby);
  }

  /** Returns the next revision. The clock orders those of two successive controller leaders. */
  public RegionPlan revise(Region primary, Region standby, long newFenceTerm, long wallTimeMs) {
    return new RegionPlan(
        new RegionVersion(
            version.failoverEpoch(), getEpoch(), Math.max(version.revision() + 1, wallTimeMs)),
        failoverTerm,
        newFenceTerm,
        newFenceTerm == 0 ? List.of() : sharedPrefixes,
        isSecondPrimary() ? standby : primary,
        isSecondPrimary() ? primary : standby);
  }

  /** Returns this plan after the switchovers up to {@code epoch}. */
  public RegionPlan raiseEpoch(long epoch) {
    return new RegionPlan(
        new RegionVersion(version.failoverEpoch(), Math.max(getEpoch(), epoch), version.revision()),
        failoverTerm,
        fenceTerm,
        sharedPrefixes,
        first,
        second);
  }

  /**
   * Returns the plan in which {@code region} continues alone. It skips an epoch, which the other
   * region may have begun with a switchover.
   */
  public RegionPlan failOverTo(
      boolean isSecond, Region region, long firstTerm, List<SharedPrefix> prefixes) {
    long epoch = getEpoch() + (isSecond == isSecondPrimary() ? 2 : 3);
    return new RegionPlan(
        new RegionVersion(epoch, epoch, version.revision()),
        firstTerm,
        isStandbyFenced() ? fenceTerm : firstTerm,
        isStandbyFenced() ? sharedPrefixes : prefixes,
        isSecond ? first : region,
        isSecond ? region : second);
  }

  /** Returns the newest of everything that the two plans have. */
  public RegionPlan mergePlan(RegionPlan other) {
    if (version.failoverEpoch() != other.version.failoverEpoch()) {
      return version.failoverEpoch() > other.version.failoverEpoch() ? this : other;
    }
    return version.revision() >= other.version.revision()
        ? raiseEpoch(other.getEpoch())
        : other.raiseEpoch(getEpoch());
  }

  public static RegionPlan decode(ByteBuf source) {
    return new RegionPlan(
        RegionVersion.decode(source),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, BootstrapPlan.MAX_CLUSTER_SIZE, SharedPrefix::decode),
        Region.decode(source),
        Region.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    version.encode(target);
    Wire.writeList(target.writeLong(failoverTerm).writeLong(fenceTerm), sharedPrefixes);
    first.encode(target);
    second.encode(target);
  }
}
