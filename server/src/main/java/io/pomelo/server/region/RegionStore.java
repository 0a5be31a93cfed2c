package io.pomelo.server.region;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.WriteQueue;
import io.pomelo.storage.file.ChecksummedFile;
import io.pomelo.storage.file.FileFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the {@link RegionPlan}, and its own place in it. A change is visible at once and
 * becomes durable later. A node of a cluster that has never had a standby has no file.
 */
public final class RegionStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(RegionStore.class);
  private static final FileFormat FORMAT = new FileFormat("PRGN", 1);

  /** The fewest epochs that a failover to the other region and a failover back take. */
  private static final long FAILOVER_ROUND_TRIP_EPOCH_COUNT = 5;

  /**
   * @param isSecond whether the node belongs to the plan's second region
   * @param isFenced whether a failover has left the replicas with another history
   * @param mayHaveMissedRejoin whether the region may have rejoined without this node, before the
   *     latest failover returned to it
   */
  private record State(
      RegionPlan plan, boolean isSecond, boolean isFenced, boolean mayHaveMissedRejoin)
      implements Encodable {
    @Override
    public void encode(ByteBuf target) {
      plan.encode(target.writeBoolean(isSecond).writeBoolean(isFenced));
      target.writeBoolean(mayHaveMissedRejoin);
    }

    static State decode(ByteBuf source) {
      boolean isSecond = source.readBoolean();
      boolean isFenced = source.readBoolean();
      return new State(
          RegionPlan.decode(source),
          isSecond,
          isFenced,
          source.isReadable() && source.readBoolean());
    }
  }

  private final String clientAddress;
  private final ChecksummedFile file;
  private final WriteQueue writes;
  private State state = new State(RegionPlan.NONE, false, false, false);
  private int runningWriteCount;
  private long changeCount;

  RegionStore(String clientAddress, Path dataDirectory, NodeEnvironment environment) {
    this.clientAddress = clientAddress;
    file = new ChecksummedFile(environment.fileSystem(), dataDirectory.resolve("regions"), FORMAT);
    StorageExecutors executors = environment.controllerExecutors();
    writes = new WriteQueue(executors, executors.background());
  }

  /** Blocks. */
  void loadState() throws IOException {
    try {
      ByteBuf payload = file.read();
      if (payload != null) {
        state = State.decode(payload);
        changeCount++;
      }
    } catch (CorruptionException e) {
      LOGGER.warn(
          "Ignoring the stored region plan, which another node supplies: {}", e.getMessage());
    }
  }

  public RegionPlan getPlan() {
    return state.plan();
  }

  /** Returns a number that rises with each change; 0 while the node has no plan. */
  public long getChangeCount() {
    return changeCount;
  }

  /** Returns whether the node's region is the primary, or becomes it in a running switchover. */
  public boolean isPrimary() {
    return state.isSecond() == getPlan().isSecondPrimary();
  }

  public boolean isFenced() {
    return state.isFenced();
  }

  Region getLocalRegion() {
    return getPlan().getRegion(state.isSecond());
  }

  Region getRemoteRegion() {
    return getPlan().getRegion(!state.isSecond());
  }

  /** Returns false for a node that was removed from its region, or has just replaced another. */
  boolean isListed() {
    return isListedIn(getLocalRegion());
  }

  private boolean isListedIn(Region region) {
    return region.hasAddress(clientAddress);
  }

  /** Returns whether the data of the fenced replicas has been delivered, and that is on disk. */
  boolean isDiscardDue() {
    return isFenced()
        && (isPrimary() || !getPlan().isStandbyFenced())
        && isListed()
        && runningWriteCount == 0;
  }

  /** Records that the fenced replicas have been set aside. Blocks. */
  void endFence() throws IOException {
    state =
        new State(
            getPlan(), state.isSecond(), /* isFenced= */ false, /* mayHaveMissedRejoin= */ false);
    file.write(state);
  }

  boolean mayHaveMissedRejoin() {
    return state.mayHaveMissedRejoin();
  }

  /** Restores the fence of a rejoin that the node has missed, which makes the discard due. */
  void resumeFence() {
    state =
        new State(
            getPlan(), state.isSecond(), /* isFenced= */ true, /* mayHaveMissedRejoin= */ false);
    changeCount++;
    saveState();
  }

  /** Merges {@code received} into the plan, and returns whether that has changed it. */
  boolean adoptPlan(RegionPlan received) {
    return adoptPlan(received, this::isListedIn);
  }

  /** {@code isOwnRegion} selects the region of a node that has no plan yet. */
  boolean adoptPlan(RegionPlan received, Predicate<Region> isOwnRegion) {
    if (!tryMergePlan(received, isOwnRegion)) {
      return false;
    }
    saveState();
    return true;
  }

  private void saveState() {
    State saved = state;
    runningWriteCount++;
    writes.submitTask(() -> file.write(saved), () -> runningWriteCount--);
  }

  /** As {@link #adoptPlan}, for a node that has no replicas yet. Blocks. */
  void adoptFirstPlan(RegionPlan received) throws IOException {
    if (tryMergePlan(received, this::isListedIn)) {
      file.write(state);
    }
  }

  private boolean tryMergePlan(RegionPlan received, Predicate<Region> isOwnRegion) {
    RegionPlan known = getPlan();
    if (known.version().covers(received.version())) {
      return false;
    }
    RegionPlan plan = known.mergePlan(received);
    boolean isSecond = state.isSecond();
    boolean isFenced = state.isFenced();
    boolean mayHaveMissedRejoin = state.mayHaveMissedRejoin();
    if (changeCount == 0) {
      isSecond = isOwnRegion.test(plan.second());
      if (!isSecond && !isOwnRegion.test(plan.first())) {
        return false;
      }
      isFenced = plan.isStandbyFenced() && isSecond != plan.isSecondPrimary();
    } else if (plan.version().failoverEpoch() > known.version().failoverEpoch()) {
      // A third region may have replaced this one, and has the same parity.
      isFenced =
          isSecond != (plan.version().failoverEpoch() % 2 != 0)
              || !isListedIn(plan.getRegion(isSecond));
      mayHaveMissedRejoin = !isFenced && mayFollowRejoin(plan);
    }
    state = new State(plan, isSecond, isFenced, mayHaveMissedRejoin);
    changeCount++;
    return true;
  }

  /** A failover back without a rejoin keeps the earlier fence's term, and this region's logs. */
  private boolean mayFollowRejoin(RegionPlan next) {
    if (isFenced()) {
      return !next.isStandbyFenced() || next.fenceTerm() != getPlan().fenceTerm();
    }
    return next.version().failoverEpoch() - getPlan().getEpoch() >= FAILOVER_ROUND_TRIP_EPOCH_COUNT
        && (!next.isStandbyFenced() || next.fenceTerm() == next.failoverTerm());
  }
}
