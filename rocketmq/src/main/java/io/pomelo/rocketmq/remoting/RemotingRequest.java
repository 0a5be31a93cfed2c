package io.pomelo.rocketmq.remoting;

import io.pomelo.connector.cluster.MessageQueue;
import io.pomelo.protocol.security.Principal;
import tools.jackson.databind.JsonNode;

/** A received request. A getter refuses it if a required field is absent or malformed. */
public final class RemotingRequest {
  private final RemotingConnection connection;
  private final Principal principal;
  private final RequestCode code;
  private final RemotingHeader header;
  private final byte[] body;

  RemotingRequest(
      RemotingConnection connection, Principal principal, RemotingHeader header, byte[] body) {
    this.connection = connection;
    this.principal = principal;
    this.header = header;
    this.body = body;
    code = RequestCode.fromCode(header.code());
  }

  public RemotingConnection getConnection() {
    return connection;
  }

  public Principal getPrincipal() {
    return principal;
  }

  public RequestCode getCode() {
    return code;
  }

  public RemotingHeader getHeader() {
    return header;
  }

  public byte[] getBody() {
    return body;
  }

  public JsonNode parseBody() {
    return JsonBodies.parseBody(body);
  }

  /** Returns the topic that the header names, or an empty string. */
  public String getTopic() {
    return getString(code.getTopicField(), "");
  }

  /** Returns the broker that the header names, or an empty string. */
  public String getBrokerName() {
    boolean isAbbreviated =
        code == RequestCode.SEND_MESSAGE_V2 || code == RequestCode.SEND_BATCH_MESSAGE;
    return getString(isAbbreviated ? "n" : "bname", "");
  }

  /** Returns the queue that the header names. Its broker name may be empty. */
  public MessageQueue getQueue() {
    return new MessageQueue(
        getTopic(),
        getBrokerName(),
        Math.clamp(getLong("queueId"), Integer.MIN_VALUE, Integer.MAX_VALUE));
  }

  /** Returns the producer or consumer group that the header names, or an empty string. */
  public String getGroup() {
    return getString(code.getGroupField(), "");
  }

  /** Returns the value of the client's {@code setNamespaceV2}, or an empty string. */
  public String getNamespace() {
    return getString("ns", "");
  }

  public String getString(String name, String defaultValue) {
    return header.fields().getOrDefault(name, defaultValue);
  }

  public String getString(String name) {
    String value = header.fields().get(name);
    if (value == null) {
      throw new RemotingException(
          ResponseCode.INVALID_PARAMETER, code + " lacks the field " + name);
    }
    return value;
  }

  public long getLong(String name) {
    String value = getString(name);
    try {
      return Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw new RemotingException(
          ResponseCode.INVALID_PARAMETER,
          "field " + name + " of " + code + " is '" + value + "', not an integer");
    }
  }

  public long getLong(String name, long defaultValue) {
    return header.fields().containsKey(name) ? getLong(name) : defaultValue;
  }

  /** Saturates a value beyond 32 bits. */
  public int getInt(String name, int defaultValue) {
    return Math.clamp(getLong(name, defaultValue), Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    String value = header.fields().get(name);
    return value == null ? defaultValue : Boolean.parseBoolean(value);
  }
}
