package io.pomelo.protocol.metrics;

import java.util.Locale;

/**
 * The catalog of metrics. The ordinal is the wire value. A value that describes a whole broker
 * group comes from its leader only, so that a sum over nodes counts it once.
 */
public enum Metric {
  NODE_READY(Type.GAUGE, "1 if the node can serve clients."),
  HEALTH_ISSUES(Type.GAUGE, "Problems that the node reports to 'pomelo cluster health'.", "cause"),
  REPLICA_IS_LEADER(Type.GAUGE, "1 if the node leads its broker group."),
  REPLICA_TERM(Type.GAUGE, "The Raft term, which increases with each election."),
  CONTROLLER_IS_LEADER(Type.GAUGE, "1 if the node leads the controller."),
  APPLY_LAG_BYTES(Type.GAUGE, "Committed log bytes that the node has not applied."),
  FOLLOWER_LAG_BYTES(
      Type.GAUGE, "Log bytes of the leader that a follower has not synced.", "follower"),
  CLOCK_SKEW_SECONDS(Type.GAUGE, "A follower's wall clock minus the leader's.", "follower"),
  SENT_MESSAGES_TOTAL(Type.COUNTER, "Messages that the node has acknowledged as leader."),
  SENT_BYTES_TOTAL(
      Type.COUNTER, "Record bytes in the batches that the node has committed as leader."),
  REFUSED_MESSAGES_TOTAL(Type.COUNTER, "Refused send attempts, in messages.", "reason"),
  DELIVERED_MESSAGES_TOTAL(Type.COUNTER, "Messages that the node has sent to consumers."),
  ACKNOWLEDGEMENT_LATENCY_SECONDS(
      Type.HISTOGRAM, "Time from a message's arrival at the leader to its acknowledgement."),
  FSYNC_LATENCY_SECONDS(Type.HISTOGRAM, "Time to write and sync one group of log entries."),
  CONSUMER_LAG_MESSAGES(
      Type.GAUGE, "Visible messages whose acknowledgement is not committed.", "consumer_group"),
  CONSUMER_BLOCKED_KEYS(
      Type.GAUGE, "Keys whose first message a handler fails for.", "consumer_group"),
  CONSUMER_MEMBERS(
      Type.GAUGE, "The highest member count among a group's subscriptions.", "consumer_group"),
  OPEN_TRANSACTIONS(Type.GAUGE, "Transactions without a decision."),
  OLDEST_TRANSACTION_AGE_SECONDS(Type.GAUGE, "Age of the oldest open transaction, or 0."),
  PENDING_TIMERS(
      Type.GAUGE, "Scheduled timers, without cancelled ones and those of deleted topics."),
  FIRED_TIMERS_TOTAL(
      Type.COUNTER, "Timers that have come due while the node led, cancelled ones included."),
  TIMER_LATENESS_SECONDS(Type.GAUGE, "How long the earliest pending timer has been due, or 0."),
  DISK_USED_BYTES(Type.GAUGE, "Size of the broker replica's files."),
  DISK_CAPACITY_BYTES(Type.GAUGE, "The disk budget, or less if the device has less space."),
  UNRESOLVED_DEAD_LETTERS(
      Type.GAUGE, "Dead letters that were neither redelivered nor discarded.", "consumer_group"),
  STATE_MEMORY_BYTES(Type.GAUGE, "Accounted memory of one kind of replicated state.", "use"),
  STATE_MEMORY_LIMIT_BYTES(
      Type.GAUGE, "The share of the group's smallest memory budget for that kind.", "use"),
  BACKLOG_DELAY_SECONDS(
      Type.GAUGE, "How long committed work waits for the node's own CPU, disk or network."),
  WAITING_SEND_BYTES(Type.GAUGE, "Size of the batches that wait for admission."),
  CERTIFICATE_VALIDITY_SECONDS(
      Type.GAUGE,
      "Time until the node's certificate or its issuer expires; infinite on an unsecured node."),
  EARLY_EXPIRED_BYTES_TOTAL(
      Type.COUNTER, "Estimated size of the acknowledged messages that expired early for space."),
  ACKNOWLEDGEMENT_STAGE_SECONDS(
      Type.HISTOGRAM, "Time of a send in one stage between the leader's sockets.", "stage"),
  WRITTEN_BYTES_TOTAL(Type.COUNTER, "Size of the blocks that the node's writes touched.", "kind"),
  THREAD_LOAD_SECONDS_TOTAL(
      Type.COUNTER, "Time in which a thread ran or waited for a CPU.", "thread"),
  COMMIT_INTERVAL_SECONDS(Type.GAUGE, "The minimum time between the leader's commits, or 0."),
  NODE_IS_SPARE(Type.GAUGE, "1 if the node is a spare."),
  REGISTERED_NODES(Type.GAUGE, "The nodes of a zone, from the controller's leader.", "zone"),
  MISSING_NODES(
      Type.GAUGE,
      "The group members of a zone that do not answer the controller's leader.",
      "zone"),
  AVAILABLE_SPARES(Type.GAUGE, "The spares of a zone that answer the controller's leader.", "zone"),
  RUNNING_REPLACEMENTS(
      Type.GAUGE, "The replicas that are being rebuilt, from the controller's leader."),
  OBJECT_STORE_REQUESTS_TOTAL(Type.COUNTER, "Requests to the object store.", "method"),
  OBJECT_STORE_FAILURES_TOTAL(Type.COUNTER, "Requests to the object store that have failed."),
  OBJECT_STORE_BYTES_TOTAL(Type.COUNTER, "Bytes sent to and read from the object store.", "method"),
  ARCHIVED_BYTES(Type.GAUGE, "Size of the objects that the broker group reads."),
  UPLOAD_LAG_BYTES(Type.GAUGE, "Log bytes that are due for upload to the object store."),
  REGION_EPOCH(Type.GAUGE, "Rises with each switchover and failover between two regions."),
  NODE_IS_STANDBY(Type.GAUGE, "1 if the node belongs to the standby region."),
  STANDBY_LAG_SECONDS(
      Type.GAUGE, "Age of the oldest log entry that a majority of the standby lacks, or 0."),
  STANDBY_LAG_BYTES(Type.GAUGE, "Log bytes that a majority of the standby lacks.");

  /** The Prometheus type. */
  public enum Type {
    COUNTER,
    GAUGE,
    HISTOGRAM
  }

  private final Type type;
  private final String description;
  private final String labelName;

  Metric(Type type, String description) {
    this(type, description, "");
  }

  Metric(Type type, String description, String labelName) {
    this.type = type;
    this.description = description;
    this.labelName = labelName;
  }

  public String getName() {
    return "pomelo_" + name().toLowerCase(Locale.ROOT);
  }

  public Type getType() {
    return type;
  }

  public String getDescription() {
    return description;
  }

  /** Returns an empty string if the metric has one series for each node. */
  public String getLabelName() {
    return labelName;
  }
}
