package io.pomelo.compatibility;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The handler calls of one consumer group in one round. A message's body is its number, and its key
 * is that number modulo {@link #KEY_COUNT}.
 */
final class DeliveryHistory {
  static final int KEY_COUNT = 32;

  /** {@code source} names the member, the queue and the offset. */
  record Delivery(long timeMs, int number, String source) {}

  private final List<Delivery> deliveries = new ArrayList<>();
  private final BitSet omissibleNumbers = new BitSet();
  private int firstNumber;
  private int replayIndex;

  synchronized void recordDelivery(int number, String source) {
    deliveries.add(new Delivery(System.currentTimeMillis(), number, source));
  }

  /** All messages below {@code number} have committed acknowledgements. */
  synchronized void startRound(int number) {
    deliveries.clear();
    firstNumber = number;
    replayIndex = 0;
  }

  synchronized List<Delivery> listDeliveries() {
    return List.copyOf(deliveries);
  }

  synchronized int getDeliveryCount() {
    return deliveries.size();
  }

  /** Only the deliveries from {@code deliveryIndex} on count for {@link #listMissingNumbers}. */
  synchronized void requireReplay(int deliveryIndex) {
    replayIndex = Math.max(replayIndex, deliveryIndex);
  }

  synchronized void allowOmission(int number) {
    omissibleNumbers.set(number);
  }

  synchronized boolean isDeliveredSince(int deliveryIndex, int number) {
    return deliveries.stream().skip(deliveryIndex).anyMatch(call -> call.number() == number);
  }

  synchronized BitSet listMissingNumbers(int endNumber) {
    BitSet missing = new BitSet();
    missing.set(firstNumber, endNumber);
    deliveries.stream().skip(replayIndex).forEach(delivery -> missing.clear(delivery.number()));
    missing.andNot(omissibleNumbers);
    return missing;
  }

  /** Returns the deliveries of messages that were acknowledged in an earlier round. */
  synchronized List<Delivery> listRewinds() {
    return deliveries.stream()
        .filter(
            delivery -> delivery.number() < firstNumber && !omissibleNumbers.get(delivery.number()))
        .toList();
  }

  /** Returns the deliveries that omit a message since their key's previous delivery. */
  synchronized List<String> listGaps() {
    Delivery[] previous = new Delivery[KEY_COUNT];
    Arrays.setAll(previous, key -> new Delivery(0, firstNumber + key - KEY_COUNT, "the start"));
    List<String> gaps = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      if (omissibleNumbers.get(delivery.number())) {
        continue;
      }
      int key = delivery.number() % KEY_COUNT;
      int expectedNumber = previous[key].number() + KEY_COUNT;
      while (omissibleNumbers.get(expectedNumber)) {
        expectedNumber += KEY_COUNT;
      }
      if (delivery.number() > expectedNumber) {
        gaps.add(delivery + " follows " + previous[key]);
      }
      previous[key] = delivery;
    }
    return gaps;
  }
}
