package io.pomelo.cli.inspect;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.CommandFailedException;
import io.pomelo.cli.common.LimitOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.MessageSearch;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReachableGroups;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code pomelo message}: one method per subcommand. */
@Command(name = "message", description = "Look up messages and their states.")
public final class MessageCommand {
  @Command(name = "get", description = "Show one message with its whole body.")
  void getMessage(
      @Parameters(paramLabel = "ID", description = "The message_id of its send result.")
          String messageId,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws InterruptedException {
    try (PomeloClient client = clientOptions.openClient()) {
      MessageDetails message =
          output.awaitResult(
              "Searching", client.newAdminClient().getMessages().getMessageAsync(messageId));
      output.printObject(
          output.isJson() ? MessageViews.toJson(message) : MessageViews.toFields(message));
    }
  }

  @Command(
      name = "find",
      description = {
        "List messages by time, each with its state: half, waiting, scheduled, cancelled or visible.",
        "The time of a delayed message is its due time."
      })
  void findMessages(
      @Mixin QueryOptions query,
      @Mixin LimitOption limit,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws InterruptedException {
    try (PomeloClient client = clientOptions.openClient()) {
      MessageQuery messageQuery = query.toQuery();
      ReachableGroups groups =
          output.awaitResult("Searching", client.newAdminClient().findReachableGroupsAsync());
      MessageSearch search = groups.findMessages(messageQuery);
      List<MessageDetails> messages =
          limit.truncateRows(
              output.awaitResult("Searching", search.readPageAsync(limit.getFetchCount())));
      List<Integer> missingGroupIds = groups.listMissingGroupIds();
      // An empty list would read as proof that the messages do not exist.
      if (missingGroupIds.isEmpty() || !messages.isEmpty()) {
        output.printRows("messages", messages, MessageViews::toJson, MessageViews::toRow);
      }
      if (!missingGroupIds.isEmpty()) {
        throw new CommandFailedException(
            "%s the broker groups %s have no reachable leader, and were not searched"
                .formatted(
                    messages.isEmpty()
                        ? "no message was found, but"
                        : "the list may be incomplete:",
                    missingGroupIds));
      }
    }
  }
}
