package io.pomelo.cli.inspect;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.ConsumerGroupDescription;
import io.pomelo.client.ConsumerGroupDescription.BlockedKey;
import io.pomelo.client.ConsumerGroupDescription.QueueLag;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo consumer-group}: one method per subcommand, except for those with a class. */
@Command(
    name = "consumer-group",
    description = "Show lag and blocked keys; reset and delete subscriptions.",
    subcommands = {ResetCommand.class, GroupSettingsCommand.class})
public final class ConsumerGroupCommand {
  /** The rows of each long table of {@code describe}, without {@code --all}. */
  private static final int SUMMARY_ROW_COUNT = 20;

  record BlockedKeyRow(
      String topic,
      @Nullable String key,
      String messageId,
      String since,
      int attempts,
      String error) {
    BlockedKeyRow(BlockedKey blocked) {
      this(
          blocked.topic(),
          MessageViews.convertEmptyToNull(blocked.key()),
          blocked.messageId(),
          MessageViews.formatTime(blocked.failure().firstFailureMs()),
          blocked.failure().attemptCount(),
          blocked.failure().error());
    }
  }

  record Deletion(String consumerGroup, String topic, String status) {}

  @Command(
      name = "list",
      description = "List every group's subscriptions, with members, lag and blocked keys.")
  void listGroups(@Mixin ClientOptions clientOptions, @Mixin OutputOption output) {
    try (PomeloClient client = clientOptions.openClient()) {
      output.printRows(
          "subscriptions", client.newAdminClient().getConsumerGroups().listSubscriptions());
    }
  }

  @Command(
      name = "describe",
      description =
          "Show a group's members, its blocked keys with their errors, and each queue's owner and lag.")
  void describeGroup(
      @Parameters(paramLabel = "GROUP") String name,
      @Option(
              names = "--all",
              description =
                  "Show all blocked keys and queues in the table, as JSON does, instead of the "
                      + SUMMARY_ROW_COUNT
                      + " worst.")
          boolean showsAll,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws InterruptedException {
    try (PomeloClient client = clientOptions.openClient()) {
      ConsumerGroupDescription group =
          output.awaitResult(
              "Reading the subscriptions",
              client.newAdminClient().getConsumerGroups().describeGroupAsync(name));
      if (output.isJson()) {
        output.printObject(group);
        return;
      }
      int maxRowCount = showsAll ? Integer.MAX_VALUE : SUMMARY_ROW_COUNT;
      output.printRows("subscriptions", group.subscriptions());
      printSection(output, "members", group.members(), Integer.MAX_VALUE);
      printSection(
          output,
          "blocked keys",
          group.blockedKeys().stream().map(BlockedKeyRow::new).toList(),
          maxRowCount);
      printSection(
          output,
          "queues by lag",
          group.queues().stream()
              .sorted(Comparator.comparingLong(QueueLag::lag).reversed())
              .toList(),
          maxRowCount);
    }
  }

  @Command(
      name = "delete",
      description =
          "Delete a stopped group's subscriptions, so that they no longer retain messages.")
  void deleteGroup(
      @Parameters(paramLabel = "GROUP") String name,
      @Option(
              names = "--topic",
              paramLabel = "NAME",
              description = "Delete only the subscription to this topic.")
          @Nullable String topic,
      @Mixin ForceOption force,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws IOException {
    try (PomeloClient client = clientOptions.openClient()) {
      ConsumerGroupAdmin groups = client.newAdminClient().getConsumerGroups();
      List<SubscriptionTotals> subscriptions =
          groups.listSubscriptions(name).stream()
              .filter(subscription -> topic == null || topic.equals(subscription.topic()))
              .toList();
      if (subscriptions.isEmpty()) {
        throw new CommandFailedException(
            "consumer group '" + name + "' has no subscription to topic '" + topic + "'");
      }
      // The brokers would refuse too, but only after the earlier subscriptions were deleted.
      if (subscriptions.stream().anyMatch(subscription -> subscription.memberCount() > 0)) {
        throw new CommandFailedException(
            "consumer group '"
                + name
                + "' has running members; stop them first. 'pomelo consumer-group describe' shows their addresses");
      }
      warnOfLastSubscriptions(groups, name, subscriptions, output);
      force.requireConfirmation(
          "Delete %d subscriptions of '%s', with %d unacknowledged messages?"
              .formatted(
                  subscriptions.size(),
                  name,
                  subscriptions.stream().mapToLong(SubscriptionTotals::lag).sum()));
      subscriptions.forEach(subscription -> groups.deleteSubscription(name, subscription.topic()));
      output.printRows(
          "subscriptions",
          subscriptions.stream()
              .map(subscription -> new Deletion(name, subscription.topic(), "deleted"))
              .toList());
    }
  }

  private static void warnOfLastSubscriptions(
      ConsumerGroupAdmin groups,
      String consumerGroup,
      List<SubscriptionTotals> subscriptions,
      OutputOption output) {
    List<SubscriptionTotals> allSubscriptions;
    try {
      allSubscriptions = groups.listSubscriptions();
    } catch (PomeloException e) {
      if (e.getErrorCode() == ErrorCode.PERMISSION_DENIED) {
        // The administrator of one group may not list the others.
        return;
      }
      throw e;
    }
    Set<String> subscribedTopics =
        allSubscriptions.stream()
            .filter(subscription -> !subscription.consumerGroup().equals(consumerGroup))
            .map(SubscriptionTotals::topic)
            .collect(Collectors.toSet());
    for (SubscriptionTotals subscription : subscriptions) {
      if (subscription.lag() > 0 && !subscribedTopics.contains(subscription.topic())) {
        output
            .getErr()
            .printf(
                "Topic '%1$s' has no other subscription. Its messages stay until they expire, and still count toward its backlog quota. To discard the oldest, run 'pomelo topic alter %1$s --retention-size SIZE'.%n",
                subscription.topic());
      }
    }
  }

  private static void printSection(
      OutputOption output, String title, List<?> rows, int maxRowCount) {
    output.getOut().println();
    if (!rows.isEmpty()) {
      output
          .getOut()
          .println(
              rows.size() > maxRowCount
                  ? "%s (%d of %d; --all shows the rest):"
                      .formatted(title, maxRowCount, rows.size())
                  : title + ":");
    }
    output.printRows(title, rows.stream().limit(maxRowCount).toList());
  }
}
