package io.pomelo.cli.inspect;

import io.pomelo.cli.common.ClientOptions;
import io.pomelo.cli.common.ForceOption;
import io.pomelo.cli.common.LimitOption;
import io.pomelo.cli.common.OutputFormat;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.client.AdminClient;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.DeadLetterAdmin.Resolution;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code pomelo dead-letter}: one method per subcommand. */
@Command(
    name = "dead-letter",
    description = "List, add, redeliver and discard a consumer group's dead letters.")
public final class DeadLetterCommand {
  /**
   * The arguments that {@code redeliver} and {@code discard} share, as a mixin that runs either.
   */
  static final class ResolutionOptions {
    private static final int BATCH_SIZE = 10_000;

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec command;

    @Parameters(index = "0", paramLabel = "GROUP")
    private String consumerGroup = "";

    @Parameters(
        index = "1..*",
        paramLabel = "ID",
        description = "A dead_letter_id from 'dead-letter list'.")
    private List<String> ids = new ArrayList<>();

    @Option(
        names = "--all",
        description =
            "The oldest "
                + BATCH_SIZE
                + " that 'dead-letter list' shows with the same --topic, --key, --from and --to.")
    private boolean selectsAll;

    @Mixin private final QueryOptions query = new QueryOptions();

    ParameterException newUsageException(String message) {
      return new ParameterException(Objects.requireNonNull(command).commandLine(), message);
    }

    void resolveDeadLetters(
        Resolution resolution, ForceOption force, ClientOptions clientOptions, OutputOption output)
        throws IOException, InterruptedException {
      if (selectsAll
          ? !ids.isEmpty()
          : ids.isEmpty() || !query.toQuery().equals(MessageQuery.ALL)) {
        throw newUsageException(
            "give either dead letter ids, or --all and optionally --topic, --key, --from and --to");
      }
      try (PomeloClient client = clientOptions.openClient()) {
        DeadLetterAdmin deadLetters = client.newAdminClient().getDeadLetters();
        List<String> selectedIds =
            !selectsAll
                ? ids
                : output
                    .awaitResult(
                        "Searching",
                        deadLetters.listDeadLettersAsync(
                            consumerGroup, query.toQuery().withMaxBodyBytes(0), BATCH_SIZE))
                    .stream()
                    .map(letter -> letter.copy().messageId())
                    .toList();
        int count = selectedIds.size();
        if (count > 0) {
          force.requireConfirmation(
              switch (resolution) {
                case REDELIVER, REDELIVER_UNORDERED ->
                    "Redeliver %d dead letters to '%s'?".formatted(count, consumerGroup);
                case REPUBLISH, REPUBLISH_UNVERIFIED ->
                    "Send %d dead letters to their topics again, for every consumer group?"
                        .formatted(count);
                case DISCARD -> "Discard %d dead letters of '%s'?".formatted(count, consumerGroup);
              });
        }
        Resolved result =
            new Resolved(consumerGroup, resolution.name().toLowerCase(Locale.ROOT), count);
        output.printObject(
            output.awaitResult(
                "Resolving " + count + " dead letters",
                deadLetters
                    .resolveDeadLettersAsync(consumerGroup, selectedIds, resolution)
                    .thenApply(_ -> result)));
        if (selectsAll && count == BATCH_SIZE) {
          output.getErr().println("More dead letters may remain; run the command again.");
        }
      }
    }
  }

  record DeadLetterJson(
      String deadLetterId,
      String topic,
      String originalMessageId,
      int attemptCount,
      String error,
      MessageViews.MessageJson copy) {
    DeadLetterJson(DeadLetter letter) {
      this(
          letter.copy().messageId(),
          letter.topic(),
          letter.originalMessageId(),
          letter.attemptCount(),
          letter.error(),
          MessageViews.toJson(letter.copy()));
    }
  }

  record DeadLetterRow(
      String time,
      String deadLetterId,
      String topic,
      @Nullable String key,
      String body,
      int attempts,
      String error) {
    DeadLetterRow(DeadLetter letter) {
      this(
          MessageViews.formatTime(letter.copy().getTimeMs()),
          letter.copy().messageId(),
          letter.topic(),
          MessageViews.convertEmptyToNull(letter.copy().key()),
          MessageViews.abbreviateBody(letter.copy()),
          letter.attemptCount(),
          letter.error());
    }
  }

  record Addition(String messageId, String deadLetterId) {}

  record Resolved(String consumerGroup, String resolution, int count) {}

  @Command(
      name = "list",
      description =
          "List the dead letters that were neither redelivered nor discarded, oldest first.")
  void listDeadLetters(
      @Parameters(paramLabel = "GROUP") String consumerGroup,
      @Mixin QueryOptions query,
      @Mixin LimitOption limit,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws InterruptedException {
    try (PomeloClient client = clientOptions.openClient()) {
      List<DeadLetter> letters =
          output.awaitResult(
              "Searching",
              client
                  .newAdminClient()
                  .getDeadLetters()
                  .listDeadLettersAsync(consumerGroup, query.toQuery(), limit.getFetchCount()));
      output.printRows(
          "dead_letters", limit.truncateRows(letters), DeadLetterJson::new, DeadLetterRow::new);
    }
  }

  @Command(
      name = "add",
      description =
          "Move a message to the dead letters, so that the later messages of its key are handled.")
  void addDeadLetter(
      @Parameters(paramLabel = "GROUP") String consumerGroup,
      @Parameters(
              paramLabel = "ID",
              description = "The message_id of a blocked key in 'consumer-group describe'.")
          String messageId,
      @Mixin ForceOption force,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws IOException {
    try (PomeloClient client = clientOptions.openClient()) {
      AdminClient admin = client.newAdminClient();
      MessageDetails message = admin.getMessages().getMessage(messageId);
      force.requireConfirmation(
          OutputFormat.TABLE.formatObject(MessageViews.toRow(message))
              + "\nLet '"
              + consumerGroup
              + "' handle the later messages of this key without this one?");
      output.printObject(
          new Addition(
              message.messageId(), admin.getDeadLetters().addDeadLetter(consumerGroup, messageId)));
    }
  }

  @Command(
      name = "redeliver",
      description =
          "Deliver dead letters to the group again. They arrive after later messages of their keys.")
  void redeliverDeadLetters(
      @Mixin ResolutionOptions options,
      @Option(
              names = "--republish",
              description =
                  "Send new messages to the original topics instead, which every group receives. Use it when the originals have expired.")
          boolean republishes,
      @Option(
              names = "--unverified",
              description =
                  "With --republish on a secured cluster: trust the content of a dead letter whose original has expired. The group's consumers can forge it.")
          boolean isUnverified,
      @Option(
              names = "--unordered",
              description =
                  "Use the group's retry topic if a message cannot pass through its key's queue. It may then overlap a call of its key.")
          boolean isUnordered,
      @Mixin ForceOption force,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws IOException, InterruptedException {
    if (isUnverified && !republishes) {
      throw options.newUsageException("--unverified needs --republish");
    }
    if (isUnordered && republishes) {
      throw options.newUsageException("--unordered excludes --republish");
    }
    Resolution redelivery = isUnordered ? Resolution.REDELIVER_UNORDERED : Resolution.REDELIVER;
    Resolution republication =
        isUnverified ? Resolution.REPUBLISH_UNVERIFIED : Resolution.REPUBLISH;
    options.resolveDeadLetters(
        republishes ? republication : redelivery, force, clientOptions, output);
  }

  @Command(name = "discard", description = "Mark dead letters as resolved without delivering them.")
  void discardDeadLetters(
      @Mixin ResolutionOptions options,
      @Mixin ForceOption force,
      @Mixin ClientOptions clientOptions,
      @Mixin OutputOption output)
      throws IOException, InterruptedException {
    options.resolveDeadLetters(Resolution.DISCARD, force, clientOptions, output);
  }
}
