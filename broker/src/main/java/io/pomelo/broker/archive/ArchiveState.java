package io.pomelo.broker.archive;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.history.PinArchiveRequest;
import io.pomelo.storage.archive.FileId;
import io.pomelo.storage.archive.Manifest;
import io.pomelo.storage.archive.SegmentDirectory;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.object.StoreMarker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicated description of the archive, and the commands that change it. A file that neither
 * the manifest nor a pin has is never added to either, except by the operation that writes it.
 */
final class ArchiveState {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveState.class);
  private static final String SECTION = "archive";
  private static final int MAX_PINS = 1024;
  private static final long MAX_PIN_MS = TimeUnit.DAYS.toMillis(3660);
  private static final long REMOVAL_PAUSE_MS = 60_000;

  /** A manifest whose files a backup needs. */
  private record Pin(Manifest manifest, long endMs) implements Encodable {
    static Pin decode(ByteBuf source) {
      return new Pin(Manifest.decode(source), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      manifest.encode(target);
      target.writeLong(endMs);
    }
  }

  private final BrokerContext context;
  private final QueueTable queues;
  private final List<Pin> pins = new ArrayList<>();

  /** Null until a leader has opened the archive. */
  private @Nullable UUID storeId;

  /** The last leader's setting of that store. Empty below {@link FormatVersion#V5}. */
  private String location = "";

  private long ownerId;

  /** The one in which {@link #ownerId} was chosen. */
  private long restoreGeneration;

  private long epoch;
  private Manifest manifest = Manifest.EMPTY;
  private Map<Integer, Long> totalBytesByTopicId = Map.of();
  private long lastRemovalPosition = -1;
  private long removalResumeMs;

  ArchiveState(BrokerContext context, Checkpoint checkpoint, QueueTable queues) {
    this.context = context;
    this.queues = queues;
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      storeId = Wire.readUuid(section);
      ownerId = section.readLong();
      restoreGeneration = section.readLong();
      epoch = section.readLong();
      lastRemovalPosition = section.readLong();
      removalResumeMs = section.readLong();
      manifest = Manifest.decode(section);
      totalBytesByTopicId = SegmentDirectory.decodeTopicBytes(section);
      pins.addAll(Wire.readList(section, Pin::decode));
      location = readLocation(section);
    }
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerCommandHandler(CommandType.OPEN_ARCHIVE, this::applyOpening);
    dispatcher.registerCommandHandler(CommandType.UPDATE_ARCHIVE, this::applyUpdate);
    dispatcher.registerCommandHandler(CommandType.PIN_ARCHIVE, this::applyPin);
    dispatcher.registerLeaderHandler(
        FrameType.PIN_ARCHIVE, PinArchiveRequest::decode, this::handlePin);
  }

  @Nullable UUID getStoreId() {
    return storeId;
  }

  /**
   * Returns the store that a node with the setting {@code nodeLocation} must find there, or null if
   * it may use any. Only another setting changes an unused store: if the marker disappears from the
   * same location, a volume may be unmounted, whose next mount would hide the uploads.
   */
  @Nullable UUID findRequiredStoreId(String nodeLocation, long nowMs) {
    boolean hasPin =
        restoreGeneration == context.recordIds().getRestoreGeneration()
            && pins.stream().anyMatch(pin -> pin.endMs() > nowMs);
    return !location.isEmpty()
            && !nodeLocation.equals(location)
            && manifest.entries().isEmpty()
            && !hasPin
        ? null
        : storeId;
  }

  /** Returns whether the last opening has recorded this store. */
  boolean isOpenIn(UUID verifiedStoreId, String nodeLocation) {
    return verifiedStoreId.equals(storeId)
        && (!isLocationRecorded() || nodeLocation.equals(location));
  }

  /** The archive must have been opened. */
  StoreMarker getMarker() {
    return new StoreMarker(queues.getMetadata().getClusterId(), Objects.requireNonNull(storeId));
  }

  /** Returns whether the owner's group has never been restored, and so has inherited no files. */
  boolean isOriginalOwner() {
    return restoreGeneration == 0;
  }

  /** Returns -1 if no update has removed a file. */
  long getLastRemovalPosition() {
    return lastRemovalPosition;
  }

  long getOwnerId() {
    return ownerId;
  }

  long getEpoch() {
    return epoch;
  }

  Manifest getManifest() {
    return manifest;
  }

  Map<Integer, Long> getTotalBytesByTopicId() {
    return totalBytesByTopicId;
  }

  /** Returns the manifest and those of the pins. */
  List<Manifest> listLiveManifests() {
    return Stream.concat(Stream.of(manifest), pins.stream().map(Pin::manifest)).toList();
  }

  boolean areRemovalsPaused(long nowMs) {
    return nowMs < removalResumeMs;
  }

  boolean hasExpiredPin(long nowMs) {
    return pins.stream().anyMatch(pin -> pin.endMs() <= nowMs);
  }

  /**
   * Begins an epoch, which makes all unlisted files of earlier ones garbage, and drops the pins
   * that have ended by {@code nowMs}. Returns the command's position.
   */
  long proposeOpening(UUID verifiedStoreId, String nodeLocation, long nowMs) {
    long newOwnerId = context.random().nextLong();
    return context
        .proposer()
        .proposeCommand(
            CommandType.OPEN_ARCHIVE,
            body -> {
              Wire.writeUuid(body, verifiedStoreId);
              body.writeLong(newOwnerId).writeLong(nowMs);
              if (isLocationRecorded()) {
                Wire.writeString(body, nodeLocation);
              }
            });
  }

  long proposeUpdate(ArchiveUpdate update) {
    return context.proposer().proposeCommand(CommandType.UPDATE_ARCHIVE, update);
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    UUID id = storeId;
    if (id == null) {
      return;
    }
    context.addSection(
        builder,
        SECTION,
        section -> {
          Wire.writeUuid(section, id);
          section.writeLong(ownerId).writeLong(restoreGeneration).writeLong(epoch);
          section.writeLong(lastRemovalPosition).writeLong(removalResumeMs);
          manifest.encode(section);
          SegmentDirectory.encodeTopicBytes(section, totalBytesByTopicId);
          Wire.writeList(section, pins);
          if (!location.isEmpty()) {
            Wire.writeString(section, location);
          }
        });
  }

  private boolean isLocationRecorded() {
    return context.log().getFormatVersion() >= FormatVersion.V5;
  }

  private static String readLocation(ByteBuf source) {
    return source.isReadable() ? Wire.readString(source) : "";
  }

  /** The group that a backup came from may still run, so a restored one becomes a new owner. */
  private boolean applyOpening(Command command) {
    UUID verifiedStoreId = Wire.readUuid(command.body());
    long newOwnerId = command.body().readLong();
    long nowMs = command.body().readLong();
    long generation = context.recordIds().getRestoreGeneration();
    if (storeId == null || generation != restoreGeneration) {
      if (storeId != null) {
        LOGGER.info(
            "The group was restored, and will not delete the objects under {}",
            FileId.formatOwnerPrefix(context.groupId(), ownerId));
      }
      ownerId = newOwnerId;
      restoreGeneration = generation;
      pins.clear();
    }
    storeId = verifiedStoreId;
    location = readLocation(command.body());
    epoch = context.recordIds().toId(command.position());
    pins.removeIf(pin -> pin.endMs() <= nowMs);
    return true;
  }

  private boolean applyUpdate(Command command) {
    ArchiveUpdate update = ArchiveUpdate.decode(command.body());
    if (update.isRemoval()) {
      if (areRemovalsPaused(command.timestampMs())) {
        return true;
      }
      lastRemovalPosition = command.position();
    }
    manifest = update.manifest();
    totalBytesByTopicId = update.totalBytesByTopicId();
    queues.archiveMessages(update.endPosition(), update.ranges());
    return true;
  }

  private void handlePin(Request request, PinArchiveRequest pin) {
    Limits.checkLimit("the pin's duration", pin.durationMs(), MAX_PIN_MS, "ms");
    if (storeId == null) {
      request.sendResponse(Manifest.EMPTY);
    } else {
      context.proposer().proposeRequest(request, CommandType.PIN_ARCHIVE, pin);
    }
  }

  /** Without a removal since the backup's position, the manifest has all files of that time. */
  private boolean applyPin(Command command) {
    PinArchiveRequest pin = PinArchiveRequest.decode(command.body());
    long endMs = command.timestampMs() + Math.clamp(pin.durationMs(), 0, MAX_PIN_MS);
    boolean isNeeded =
        !manifest.entries().isEmpty()
            && pins.stream()
                .noneMatch(other -> other.manifest().equals(manifest) && other.endMs() >= endMs);
    if (lastRemovalPosition >= pin.position()) {
      removalResumeMs = command.timestampMs() + REMOVAL_PAUSE_MS;
      command.sendError(
          ErrorCode.METADATA_STALE, "the group has removed objects since the backup's end");
    } else if (isNeeded && pins.size() == MAX_PINS) {
      command.sendError(
          ErrorCode.INVALID_ARGUMENT,
          "the group keeps objects for the limit of "
              + MAX_PINS
              + " backups; take fewer, or shorten --keep-history");
    } else {
      if (isNeeded) {
        pins.removeIf(other -> other.manifest().equals(manifest));
        pins.add(new Pin(manifest, endMs));
      }
      command.sendResponse(manifest);
    }
    return true;
  }
}
