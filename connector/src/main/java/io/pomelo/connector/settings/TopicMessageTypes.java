package io.pomelo.connector.settings;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.ClusterMetadata;
import java.util.List;
import java.util.Map;

/** The topic attribute that restricts gRPC producers to one type of message. Clients enforce it. */
public final class TopicMessageTypes {
  public static final String ATTRIBUTE = "message.type";

  private static final String MIXED = "MIXED";
  private static final List<String> TYPES =
      List.of("NORMAL", "FIFO", "DELAY", "TRANSACTION", MIXED, "UNSPECIFIED");

  private TopicMessageTypes() {}

  public static String getMessageType(ClusterMetadata metadata, String topic) {
    return metadata.getAttributes().getValues(topic).getOrDefault(ATTRIBUTE, MIXED);
  }

  /** Returns the change of the type in RocketMQ's list {@code +name=value,-name}, if it has one. */
  public static Map<String, String> parseChange(String changes) {
    for (String change : changes.split(",", -1)) {
      if (change.equals("-" + ATTRIBUTE)) {
        return Map.of(ATTRIBUTE, "");
      }
      if (change.startsWith("+" + ATTRIBUTE + "=")) {
        String type = change.substring(change.indexOf('=') + 1);
        if (!TYPES.contains(type)) {
          throw new PomeloException(
              ErrorCode.INVALID_ARGUMENT, ATTRIBUTE + " is '" + type + "', not one of " + TYPES);
        }
        return Map.of(ATTRIBUTE, type);
      }
    }
    return Map.of();
  }
}
