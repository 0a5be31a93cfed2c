package io.pomelo.examples;

import io.pomelo.client.Message;

/** The events of one order. Each is keyed by the order id and tagged with its name. */
public enum OrderEvent {
  /** The body is the ordered SKU. */
  CREATED("orders"),
  PAID("orders"),
  CANCELLED("orders"),
  /** The payment arrived after the cancellation. */
  REFUND_DUE("orders"),
  PAYMENT_RECEIVED("payments"),
  PAYMENT_TIMED_OUT("order-timeouts");

  private final String topic;

  OrderEvent(String topic) {
    this.topic = topic;
  }

  public String getTopic() {
    return topic;
  }

  Message.Builder newMessage(String orderId) {
    return Message.builder(topic).key(orderId).tag(name());
  }
}
