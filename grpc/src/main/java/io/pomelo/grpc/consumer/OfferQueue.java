package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Message;
import io.pomelo.grpc.transport.GrpcCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The offers of one subscription that wait for a poll. It composes the responses. */
final class OfferQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(OfferQueue.class);
  private static final int FULL_RESPONSE_BYTES = 1 << 20;

  private final ArrayDeque<Offer> offers = new ArrayDeque<>();
  private final ReceiptTable receipts;
  private final BooleanSupplier needsBodies;
  private final Runnable loadListener;

  OfferQueue(ReceiptTable receipts, BooleanSupplier needsBodies, Runnable loadListener) {
    this.receipts = receipts;
    this.needsBodies = needsBodies;
    this.loadListener = loadListener;
  }

  int getOfferCount() {
    return offers.size();
  }

  void addOffer(Offer offer) {
    offer.markQueued();
    offers.add(offer);
  }

  /** Returns whether an offer has waited since before {@code timeNanos}. */
  boolean hasOfferFromBefore(long timeNanos) {
    return !offers.isEmpty() && offers.getFirst().getQueuedNanos() - timeNanos < 0;
  }

  void unloadBodies() {
    offers.forEach(Offer::unloadBody);
  }

  List<Message> takeMessages(Poll poll, int maxCount, long nowNanos) {
    List<Message> messages = new ArrayList<>();
    takeOffers(maxCount, poll.call().getConnection()::hasResponseCapacity)
        .forEach(offer -> addMessage(offer, poll, nowNanos, messages));
    return messages;
  }

  /**
   * Takes up to {@code maxCount} offers that have a body, and starts to load those that it passes.
   * {@code hasCapacity} gets the size of a response.
   */
  List<Offer> takeOffers(int maxCount, IntPredicate hasCapacity) {
    List<Offer> taken = new ArrayList<>();
    int byteCount = 0;
    int loadingBytes = 0;
    Iterator<Offer> iterator = offers.iterator();
    while (iterator.hasNext() && taken.size() < maxCount && byteCount < FULL_RESPONSE_BYTES) {
      Offer offer = iterator.next();
      if (!offer.isDeliverable()) {
        iterator.remove();
        withdrawOffer(offer);
      } else if (!offer.hasBody()) {
        if (loadingBytes < FULL_RESPONSE_BYTES) {
          loadingBytes += offer.getRecordSize();
          offer.loadBody(needsBodies, loadListener);
        }
      } else if (hasCapacity.test(byteCount + offer.getRecordSize())) {
        iterator.remove();
        byteCount += offer.getRecordSize();
        taken.add(offer);
      }
    }
    return taken;
  }

  void withdrawOffers(Predicate<Offer> condition) {
    offers.removeIf(
        offer -> {
          boolean isWithdrawn = condition.test(offer);
          if (isWithdrawn) {
            withdrawOffer(offer);
          }
          return isWithdrawn;
        });
  }

  /** Makes the message invisible, and adds it to the {@code messages} of a response. */
  void addMessage(OfferedMessage offer, Poll poll, long nowNanos, List<Message> messages) {
    Receipt receipt = receipts.addReceipt(offer, poll, nowNanos);
    Message message = offer.takeProtobuf(receipt.getHandle(), poll.invisibleMs());
    if (message.getSerializedSize() <= GrpcCall.MAX_NODE_JS_MESSAGE_BYTES
        || !poll.call().isFromNodeJs()) {
      messages.add(message);
      return;
    }
    if (offer.getAttempt() == 1) {
      LOGGER.warn(
          "Message {} of {} bytes exceeds the 4 MiB limit of a Node.js consumer of group {}; each delivery to one counts as a failed attempt",
          offer.getNativeId(),
          message.getSerializedSize(),
          offer.getName().group());
    }
    receipts.failReceipt(receipt);
  }

  private static void withdrawOffer(Offer offer) {
    offer.markTaken();
    offer.withdrawMessage();
  }
}
