package io.pomelo.cli.admin;

import io.pomelo.cli.ClientOptions;
import io.pomelo.cli.ForceOption;
import io.pomelo.cli.OutputOption;
import io.pomelo.client.PomeloClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pomelo transaction}: one method per subcommand. */
@Command(name = "transaction", description = "List and decide open transactions.")
public final class TransactionCommand {
  record Decision(String transactionId, String status) {}

  @Command(name = "list", description = "List open transactions, oldest first.")
  void listTransactions(
      @Option(
              names = "--producer-group",
              paramLabel = "NAME",
              description = "Show only this producer group's transactions.")
          @Nullable String producerGroup,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output) {
    try (PomeloClient client = clientOptions.openClient()) {
      output.printRows(
          "transactions",
          client.newAdminClient().listTransactions().stream()
              .filter(row -> producerGroup == null || producerGroup.equals(row.producerGroup()))
              .toList());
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
