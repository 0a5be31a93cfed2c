package io.pomelo.raft.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.PeerMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Delivers the messages of a simulated group, with one-way partitions, loss and delay. */
public final class SimulatedNetwork {
  /** A message, or the closing of a connection if {@code content} is null. */
  record Packet(
      long arrivalTimeMs, long sequence, int sourceId, int targetId, @Nullable ByteBuf content) {}

  /** Decides whether a message is sent. */
  @FunctionalInterface
  public interface MessageFilter {
    MessageFilter ALLOW_ALL = (header, targetId, message) -> true;

    boolean isAllowed(MessageHeader header, int targetId, PeerMessage message);
  }

  private record Link(int sourceId, int targetId) {}

  private final RandomGenerator random;
  private final LongSupplier timeMs;
  private final Map<Integer, PriorityQueue<Packet>> inboxes = new HashMap<>();
  private final Map<Link, Long> lastArrivalTimesMs = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private MessageFilter filter = MessageFilter.ALLOW_ALL;
  private double faultProbability;
  private int maxDelayMs = 1;
  private long nextSequence;

  SimulatedNetwork(RandomGenerator random, LongSupplier timeMs) {
    this.random = random;
    this.timeMs = timeMs;
  }

  /** Drops what {@code sourceId} sends to {@code targetId}; the other direction still works. */
  public void blockDirection(int sourceId, int targetId) {
    blockedLinks.add(new Link(sourceId, targetId));
  }

  public void blockLink(int firstId, int secondId) {
    blockDirection(firstId, secondId);
    blockDirection(secondId, firstId);
  }

  /** Sets the probability that a message is dropped, and also that a copy arrives much later. */
  public void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  public void setMaxDelayMs(int maxDelayMs) {
    this.maxDelayMs = maxDelayMs;
  }

  public void setFilter(MessageFilter filter) {
    this.filter = filter;
  }

  public void clearFaults() {
    blockedLinks.clear();
    filter = MessageFilter.ALLOW_ALL;
    faultProbability = 0;
    maxDelayMs = 1;
  }

  void sendMessage(int sourceId, int targetId, ByteBuf message) {
    ByteBuf content = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(message));
    message.release();
    ByteBuf view = content.duplicate();
    MessageHeader header = MessageHeader.decode(view);
    Link link = new Link(sourceId, targetId);
    if (blockedLinks.contains(link)
        || !filter.isAllowed(header, targetId, header.type().decodeBody(view))) {
      return;
    }
    if (random.nextDouble() >= faultProbability) {
      enqueueInOrder(link, content);
    }
    if (random.nextDouble() < faultProbability) {
      enqueuePacket(link, timeMs.getAsLong() + random.nextInt(2000), content.duplicate());
    }
  }

  void closeConnection(int sourceId, int targetId) {
    Link link = new Link(sourceId, targetId);
    if (!blockedLinks.contains(link)) {
      enqueueInOrder(link, null);
    }
  }

  /** Returns the next packet that has arrived at {@code targetId}, or null. */
  @Nullable Packet receivePacket(int targetId) {
    PriorityQueue<Packet> inbox = getInbox(targetId);
    return !inbox.isEmpty() && inbox.peek().arrivalTimeMs() <= timeMs.getAsLong()
        ? inbox.remove()
        : null;
  }

  private void enqueueInOrder(Link link, @Nullable ByteBuf content) {
    long arrivalTimeMs = timeMs.getAsLong() + random.nextInt(maxDelayMs + 1);
    enqueuePacket(link, lastArrivalTimesMs.merge(link, arrivalTimeMs, Math::max), content);
  }

  private void enqueuePacket(Link link, long arrivalTimeMs, @Nullable ByteBuf content) {
    getInbox(link.targetId())
        .add(new Packet(arrivalTimeMs, nextSequence++, link.sourceId(), link.targetId(), content));
  }

  private PriorityQueue<Packet> getInbox(int nodeId) {
    return inboxes.computeIfAbsent(
        nodeId,
        _ ->
            new PriorityQueue<>(
                Comparator.comparingLong(Packet::arrivalTimeMs)
                    .thenComparingLong(Packet::sequence)));
  }
}
