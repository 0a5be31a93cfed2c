package io.pomelo.grpc.consumer;

import apache.rocketmq.v2.Message;

/** A message that this node can give a client, from a queue of its own or of another node. */
sealed interface OfferedMessage permits Offer, BorrowedMessage {
  SubscriptionName getName();

  String getNativeId();

  int getQueueIndex();

  int getAttempt();

  void raiseAttempt(int minAttempt);

  /** An operator or a stopping member can end the delivery too. */
  boolean hasEnded();

  /** Returns whether an acknowledgement would have no effect. */
  boolean isObsolete();

  /** Returns the message for a response, and frees this object's copy. */
  Message takeProtobuf(String receiptHandle, long invisibleMs);

  /** Ends the delivery without an effect, so that the queue's owner offers the message again. */
  void withdrawMessage();
}
