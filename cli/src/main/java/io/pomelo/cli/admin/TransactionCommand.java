package io.pomelo.cli.admin;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.LimitOption;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.OpenTransaction;
import io.pomelo.client.PomeloClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo transaction}: one method per subcommand. */
@Command(name = "transaction", description = "List and decide open transactions.")
public final class TransactionCommand {
  record TransactionRow(
      String transactionId,
      String producerGroup,
      long ageSeconds,
      int messageCount,
      int checkCount,
      String topic,
      String key,
      int waitingCount) {
    TransactionRow(OpenTransaction open) {
      this(
          open.transactionId(),
          open.producerGroup(),
          Duration.ofMillis(System.currentTimeMillis() - open.preparedAtMs()).toSeconds(),
          open.messageCount(),
          open.checkCount(),
          open.topic(),
          open.keyUnreadable() ? "(unreadable)" : open.key(),
          open.waitingCount());
    }
  }

  record Decision(String transactionId, String status) {}

  @Command(
      name = "list",
      description = "List open transactions, oldest first, with the key that each blocks.")
  void listTransactions(
      @Option(
              names = "--producer-group",
              paramLabel = "NAME",
              description = "Show only this producer group's transactions.")
          @Nullable String producerGroup,
      @Option(
              names = "--blocking",
              description = "Show only transactions that other messages wait behind.")
          boolean onlyBlocking,
      @Mixin LimitOption limit,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws InterruptedException {
    try (PomeloClient client = clientOptions.openClient()) {
      Predicate<OpenTransaction> filter =
          transaction ->
              (producerGroup == null || producerGroup.equals(transaction.producerGroup()))
                  && (!onlyBlocking || transaction.waitingCount() > 0);
      List<OpenTransaction> transactions =
          output.awaitResult(
              "Reading the transactions",
              client.newAdminClient().listTransactionsAsync(filter, limit.getFetchCount()));
      output.printRows(
          "transactions",
          limit.truncateRows(transactions),
          Function.identity(),
          TransactionRow::new);
    }
  }

  @Command(name = "commit", description = "Commit a transaction in place of its producer.")
  void commitTransaction(
      @Parameters(paramLabel = "ID") String transactionId,
      @Mixin ForceOption force,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws IOException {
    try (PomeloClient client = clientOptions.openClient()) {
      force.requireConfirmation("Commit " + transactionId + " and deliver its messages?");
      client.newAdminClient().commitTransaction(transactionId);
      output.printObject(new Decision(transactionId, "committed"));
    }
  }

  @Command(name = "rollback", description = "Roll back a transaction in place of its producer.")
  void rollbackTransaction(
      @Parameters(paramLabel = "ID") String transactionId,
      @Mixin ForceOption force,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws IOException {
    try (PomeloClient client = clientOptions.openClient()) {
      force.requireConfirmation("Roll back " + transactionId + " and discard its messages?");
      client.newAdminClient().rollbackTransaction(transactionId);
      output.printObject(new Decision(transactionId, "rolled_back"));
    }
  }
}
