package io.pomelo.cli.admin;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.cli.common.SizeConverter;
import io.pomelo.client.AdminClient;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TopicLoad;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.admin.ClusterAdminClient;
import io.pomelo.connector.cluster.TopicNamespaces;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code pomelo topic}: one method per subcommand. */
@Command(name = "topic", description = "Create, inspect, alter and delete topics.")
public final class TopicCommand {
  static final class SettingOptions {
    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        description = "How long messages are kept (new topics: 3d).")
    private @Nullable Duration retention;

    @Option(
        names = "--min-retention",
        paramLabel = "DURATION",
        description =
            "How long messages are kept even if space is short; sends are refused instead (new topics: 0, none).")
    private @Nullable Duration minRetention;

    @Option(
        names = "--transaction-order",
        paramLabel = "prepare|commit",
        description = "When a transaction takes its position in its key (new topics: prepare).")
    private @Nullable TransactionOrder transactionOrder;

    @Option(
        names = "--retention-size",
        paramLabel = "SIZE",
        converter = SizeConverter.class,
        description =
            "The size per broker group above which the oldest messages expire (new topics: 0, no limit).")
    private @Nullable Long retentionBytes;

    @Option(
        names = "--backlog-quota",
        paramLabel = "SIZE",
        converter = SizeConverter.class,
        description =
            "The limit on unacknowledged messages per broker group (new topics: 0, derived from disk-budget).")
    private @Nullable Long backlogQuotaBytes;

    @Option(
        names = "--backlog-policy",
        paramLabel = "refuse|drop",
        description =
            "Whether to refuse sends or to delete unacknowledged messages at a limit (new topics: refuse).")
    private @Nullable BacklogPolicy backlogPolicy;

    @Option(
        names = "--transaction-timeout",
        paramLabel = "DURATION",
        description =
            "The age at which the broker rolls an open transaction back (new topics: 0, never).")
    private @Nullable Duration transactionTimeout;

    TopicSettings toSettings() {
      return new TopicSettings(
          retention,
          transactionOrder,
          retentionBytes,
          backlogQuotaBytes,
          backlogPolicy,
          transactionTimeout,
          minRetention);
    }
  }

  record TopicRow(
      String name,
      int queueCount,
      long retentionMs,
      long minRetentionMs,
      String transactionOrder,
      long retentionBytes,
      long backlogQuotaBytes,
      String backlogPolicy,
      long transactionTimeoutMs) {
    TopicRow(TopicMetadata topic) {
      this(
          topic.name(),
          topic.getQueueCount(),
          topic.config().retentionMs(),
          topic.config().minRetentionMs(),
          topic.config().transactionOrder().name().toLowerCase(Locale.ROOT),
          topic.config().retentionBytes(),
          topic.config().backlogQuotaBytes(),
          topic.config().backlogPolicy().name().toLowerCase(Locale.ROOT),
          topic.config().transactionTimeoutMs());
    }
  }

  record QueueRow(
      int queue,
      int groupId,
      int shardId,
      long hashStart,
      long hashEnd,
      String state,
      @Nullable Double messagesPerSecond,
      @Nullable Long bytesPerSecond) {
    QueueRow(QueueMetadata queue, TopicLoad.@Nullable QueueRate rate) {
      this(
          queue.index(),
          queue.groupId(),
          queue.shardId(),
          queue.hashRange().start(),
          queue.hashRange().end(),
          queue.isSealed() ? "sealed" : "open",
          rate == null ? null : rate.messagesPerSecond(),
          rate == null ? null : rate.bytesPerSecond());
    }
  }

  record TopicDescription(
      @JsonUnwrapped TopicRow topic, List<QueueRow> queues, List<TopicLoad.KeyRate> hottestKeys) {}

  record Deletion(String name, String status) {}

  @Spec private @Nullable CommandSpec command;

  @Command(name = "create", description = "Create a topic.")
  void createTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--queues",
              paramLabel = "N",
              description = "Queues over all broker groups (default: 8 per group).")
          @Nullable Integer queueCount,
      @Mixin SettingOptions settings,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output) {
    checkQueueCount("create", queueCount);
    try (PomeloClient client = clientOptions.openClient()) {
      int requestedCount = Objects.requireNonNullElse(queueCount, AdminClient.DEFAULT_QUEUE_COUNT);
      output.printObject(
          new TopicRow(
              client.newAdminClient().createTopic(name, requestedCount, settings.toSettings())));
    }
  }

  @Command(name = "list", description = "List all topics.")
  void listTopics(@Mixin ClientOptions clientOptions, @Mixin OutputOption output) {
    try (PomeloClient client = clientOptions.openClient()) {
      output.printRows(
          "topics", client.newAdminClient().listTopics().stream().map(TopicRow::new).toList());
    }
  }

  @Command(
      name = "describe",
      description = "Show a topic's settings, its queues with their rates, and its hottest keys.")
  void describeTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output) {
    try (PomeloClient client = clientOptions.openClient()) {
      TopicMetadata topic = client.newAdminClient().describeTopic(name);
      TopicLoad load = loadRates(client.newAdminClient(), name, output);
      Map<Integer, TopicLoad.QueueRate> ratesByQueue =
          load.queues().stream()
              .collect(Collectors.toMap(TopicLoad.QueueRate::queue, rate -> rate));
      List<QueueRow> queues =
          topic.listQueues().stream()
              .map(queue -> new QueueRow(queue, ratesByQueue.get(queue.index())))
              .toList();
      if (output.isJson()) {
        output.printObject(new TopicDescription(new TopicRow(topic), queues, load.hottestKeys()));
      } else {
        output.printObject(new TopicRow(topic));
        output.getOut().println();
        output.printRows("queues", queues);
        if (!load.hottestKeys().isEmpty()) {
          output.getOut().println();
          output.printRows("hottest keys", load.hottestKeys());
        }
      }
    }
  }

  /** Keys are visible only to a credential that may consume the topic, unlike its settings. */
  private static TopicLoad loadRates(AdminClient admin, String name, OutputOption output) {
    return admin
        .findReachableGroupsAsync()
        .thenCompose(groups -> groups.describeLoadAsync(name))
        .exceptionally(
            failure -> {
              output
                  .getErr()
                  .println(
                      "The rates are unknown: "
                          + Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
              return new TopicLoad(List.of(), List.of());
            })
        .join();
  }

  @Command(name = "alter", description = "Change one or more of a topic's settings.")
  void alterTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--queues",
              paramLabel = "N",
              description = "Raise the queue count. Each key's order is kept, also under load.")
          @Nullable Integer queueCount,
      @Option(
              names = "--namespace",
              paramLabel = "NAME",
              description =
                  "The only RocketMQ namespace that may use the topic; '*' for all, '' for the next one that uses it.")
          @Nullable String namespace,
      @Mixin SettingOptions settings,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output) {
    checkQueueCount("alter", queueCount);
    boolean changesSettings = !settings.toSettings().equals(TopicSettings.NONE);
    if (queueCount == null && namespace == null && !changesSettings) {
      throw newUsageError(
          "alter", "Missing required argument(s): pass --queues, --retention or another setting");
    }
    // A split cannot be undone.
    ClusterAdminClient.checkSettings(name, settings.toSettings());
    try (PomeloClient client = clientOptions.openClient()) {
      AdminClient admin = client.newAdminClient();
      if (namespace != null) {
        admin.changeTopicAttributes(
            TopicNamespaces.getAttributeTopic(name), Map.of(TopicNamespaces.ATTRIBUTE, namespace));
      }
      TopicMetadata topic =
          queueCount == null ? null : admin.getGrowth().raiseQueueCount(name, queueCount);
      if (topic == null || changesSettings) {
        topic = admin.alterTopic(name, settings.toSettings());
      }
      output.printObject(new TopicRow(topic));
    }
  }

  @Command(name = "delete", description = "Delete a topic with its messages and subscriptions.")
  void deleteTopic(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin ForceOption force,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws IOException {
    try (PomeloClient client = clientOptions.openClient()) {
      force.requireConfirmation(
          "Delete topic '" + name + "' with its messages, timers and subscriptions?");
      client.newAdminClient().deleteTopic(name);
      output.printObject(new Deletion(name, "deleted"));
    }
  }

  private void checkQueueCount(String subcommand, @Nullable Integer queueCount) {
    if (queueCount != null && queueCount < 1) {
      throw newUsageError(subcommand, "--queues is " + queueCount + ", but must be at least 1");
    }
  }

  private ParameterException newUsageError(String subcommand, String message) {
    return new ParameterException(
        Objects.requireNonNull(command).subcommands().get(subcommand), message);
  }
}
