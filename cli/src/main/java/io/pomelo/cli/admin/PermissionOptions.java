package io.pomelo.cli.admin;

import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.Privilege;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options that name permissions, as an argument group. */
final class PermissionOptions {
  static final String HEADING = "Permissions (a name that ends in * is a prefix):%n";

  @Option(
      names = "--produce",
      split = ",",
      paramLabel = "TOPIC",
      description = "Send messages and cancel timers.")
  private List<String> produceTopics = new ArrayList<>();

  @Option(names = "--consume", split = ",", paramLabel = "TOPIC", description = "Read messages.")
  private List<String> consumeTopics = new ArrayList<>();

  @Option(
      names = "--admin-topic",
      split = ",",
      paramLabel = "TOPIC",
      description = "Create, alter, delete, produce and consume.")
  private List<String> adminTopics = new ArrayList<>();

  @Option(
      names = "--producer-group",
      split = ",",
      paramLabel = "GROUP",
      description = "Prepare and decide the group's transactions.")
  private List<String> producerGroups = new ArrayList<>();

  @Option(
      names = "--consumer-group",
      split = ",",
      paramLabel = "GROUP",
      description = "Join the group, and use its retry and dead-letter topics.")
  private List<String> consumerGroups = new ArrayList<>();

  @Option(
      names = "--admin-group",
      split = ",",
      paramLabel = "GROUP",
      description = "Reset, delete and join the consumer group.")
  private List<String> adminGroups = new ArrayList<>();

  @Option(names = "--monitor", description = "Read status, metrics, lag and open transactions.")
  private boolean monitor;

  @Option(names = "--admin", description = "Do everything, and manage nodes and credentials.")
  private boolean admin;

  List<Permission> listPermissions() {
    Map<Privilege, List<String>> patternsByPrivilege =
        new EnumMap<>(
            Map.of(
                Privilege.PRODUCE, produceTopics,
                Privilege.CONSUME, consumeTopics,
                Privilege.ADMIN_TOPIC, adminTopics,
                Privilege.PRODUCER_GROUP, producerGroups,
                Privilege.CONSUMER_GROUP, consumerGroups,
                Privilege.ADMIN_GROUP, adminGroups));
    List<Permission> permissions = new ArrayList<>();
    patternsByPrivilege.forEach(
        (privilege, patterns) ->
            patterns.forEach(
                pattern -> permissions.add(new Permission(privilege, pattern.strip()))));
    if (monitor) {
      permissions.add(Permission.MONITOR);
    }
    if (admin) {
      permissions.add(Permission.ADMIN);
    }
    return permissions;
  }
}
